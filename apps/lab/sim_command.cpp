// `meshtime-lab sim`: the deterministic simulation of a scenario.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <memory>
#include <set>

#include "apps/lab/commands.h"
#include "common/base/error.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "host/provision/mine.h"
#include "host/store/database.h"
#include "host/store/store.h"
#include "lab/liar/liars.h"
#include "lab/sim/simulation.h"
#include "lab/world/cast.h"

namespace meshtime::lab {
namespace {

struct SimArguments {
  ScenarioArguments scenario;
  std::string out;
  std::vector<std::string> branches;
  SimOptions options{.cores = make_device, .liars = make_liar, .threads = 0};
  bool quiet = false;
  bool keep_disks = false;
};

/// Lays a disk out as a run of processes would leave it.
void keep_disk(const std::filesystem::path& out, const Roster& roster, DeviceNumber device,
               const DiskView& disk) {
  if (device == 0) save_roster(out / kRosterFile, roster);
  const std::vector<Row> rows = disk({.to = {0xFF}, .limit = std::numeric_limits<std::size_t>::max()});
  if (rows.empty()) return;
  const std::filesystem::path folder = out / "devices" / std::to_string(device);
  std::filesystem::create_directories(folder);
  Database store(folder / kStoreFile, Database::Access::write);
  store.begin();
  for (const Row& row : rows) store.put(row);
  store.commit();
  store.empty_log();
}

/// One line, with devices numbered as in the layout.
void print_report(const Cast& cast, Nanos now, DeviceNumber device, const KeeperReport& report) {
  const Answer& answer = report.answer;
  const auto us = [](Nanos span) { return static_cast<double>(span) / 1e3; };
  fmt::print("{:.3f} s device {}: {}", us(now) / 1e6, device, name(answer.status));
  if (answer.reason != Reason::none) fmt::print(" ({})", describe(answer.reason));
  if (answer.interval) fmt::print(" +-{:.1f} us", us(answer.interval->half_width()));
  if (answer.group_interval)
    fmt::print(", group {} +-{:.1f} us", to_hex(answer.group), us(answer.group_interval->half_width()));
  if (const std::optional<BoundTerms>& terms = report.terms) {
    fmt::print(", upstream {:.1f} link {:.1f} age {:.1f} datum {:.1f} expiry {:.1f} cover {:.1f}",
               us(terms->upstream), us(terms->link), us(terms->age), us(terms->datum), us(terms->expiry),
               us(terms->cover));
  }
  fmt::print(", rate {:.3f} ppm, support {}, {:.1f} hops from datum", report.rate_ppm, report.support,
             report.depth.value_or(-1));
  for (const DeviceId member : report.datum) fmt::print(" {}", cast.number_of(member));
  for (const NeighbourReport& other : report.neighbours)
    fmt::print(", {} {}", cast.number_of(other.device), name(other.verdict));
  fmt::print("\n");
}

bool print_verdict(const std::filesystem::path& out, const check::Judgement& judgement) {
  fmt::print("Report: {}\n{}", (out / "report.html").string(), judgement.summary);
  return judgement.violations == 0;
}

int run_branches(const Scenario& trunk, const SimArguments& arguments) {
  std::vector<Scenario> branches;
  std::set<std::string> names;
  for (const std::string& file : arguments.branches) {
    if (const std::string& name = branches.emplace_back(with_events(trunk, file)).name;
        !names.insert(name).second)
      throw BadInput(fmt::format(
          "--branch {}: another branch is called {} too, and they would share a folder", file, name));
  }
  const std::filesystem::path out = arguments.out;
  const auto verdict = [&](const Scenario& branch, const SimResult& result) {
    return print_verdict(out / branch.name, result.judgement);
  };
  return simulate_branches(trunk, branches, arguments.options, out, verdict) == 0 ? 0 : 1;
}

int run_simulation(SimArguments& arguments) {
  const Scenario scenario = arguments.scenario.load();
  for (const DeviceNumber device : arguments.options.watched) {
    if (device >= scenario.devices())
      throw BadInput(fmt::format("--watch {}: the devices are 0 to {}", device, scenario.devices() - 1));
  }
  arguments.options.probe = std::bind_front(print_report, Cast(scenario));
  if (arguments.keep_disks) {
    if (std::filesystem::exists(std::filesystem::path(arguments.out) / "devices"))
      throw BadInput(
          fmt::format("--keep-disks: {} already holds devices; use another folder", arguments.out));
    std::filesystem::create_directories(arguments.out);
    const auto key_file = std::filesystem::path(arguments.out) / kAuthorityKeyFile;
    if (!std::filesystem::exists(key_file)) write_key(key_file, Cast(scenario).authority(ed25519()));
    arguments.options.real_signatures = true;
    arguments.options.keep_disk = std::bind_front(keep_disk, arguments.out);
  }
  const auto began = std::chrono::steady_clock::now();
  const auto wall_s = [&] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
  };
  const double total_s = static_cast<double>(scenario.duration) / 1e9;
  const bool terminal = isatty(STDERR_FILENO) == 1;
  double shown_at = 0;
  if (!arguments.quiet) {
    arguments.options.progress = [&](Nanos now, std::size_t threads) {
      if (wall_s() < shown_at + (terminal ? 0.5 : 10)) return;
      shown_at = wall_s();
      const double done_s = static_cast<double>(now) / 1e9;
      fmt::print(stderr, "{:.0f} of {:.0f} s, {:.1f}x real time on {} threads, about {:.0f} s left{}", done_s,
                 total_s, done_s / shown_at, threads, (total_s - done_s) * shown_at / done_s,
                 terminal ? "   \r" : "\n");
    };
  }
  if (!arguments.branches.empty()) return run_branches(scenario, arguments);
  const check::Judgement judgement = simulate(scenario, arguments.options, arguments.out).judgement;
  if (!arguments.quiet) {
    fmt::print(stderr, "Simulated {} devices for {:.0f} s in {:.1f} s: {:.1f}x real time\n",
               scenario.devices(), total_s, wall_s(), total_s / wall_s());
  }
  return print_verdict(arguments.out, judgement) ? 0 : 1;
}

}  // namespace

void add_sim_command(CLI::App& app, int& exit_code) {
  auto arguments = std::make_shared<SimArguments>();
  CLI::App& command =
      *app.add_subcommand("sim", "Simulate a scenario; one seed always gives the same output");
  arguments->scenario.add_to(command);
  command.add_option("--out", arguments->out, "The folder for the output files")
      ->required()
      ->type_name("DIR");
  command
      .add_option("--threads", arguments->options.threads,
                  "The most threads to use; the output does not depend on it")
      ->check(CLI::Range(1, 256));
  command.add_flag("--real-signatures", arguments->options.real_signatures,
                   "Use Ed25519 and SHA-256, which is much slower");
  command.add_flag("--keep-disks", arguments->keep_disks,
                   "Write DIR/roster, its authority's key and DIR/devices/N for `meshtime collect`; implies "
                   "--real-signatures");
  command
      .add_option("--branch", arguments->branches,
                  "A file of further events, with its output in DIR/NAME; may be repeated, and what the "
                  "branches share is run once")
      ->allow_extra_args(false)
      ->type_name("NAME.toml")
      ->excludes("--keep-disks");
  command.add_option("--watch", arguments->options.watched, "Print these devices' reports in each round")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("N,...");
  command.add_flag("--quiet", arguments->quiet, "Show no progress");
  command.callback([arguments, &exit_code] { exit_code = run_simulation(*arguments); });
}

}  // namespace meshtime::lab
