// `run` and `up`, and what goes with them: `merge`, `start`, and the `device` that they spawn.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "apps/lab/commands.h"
#include "common/base/error.h"
#include "lab/check/table_writer.h"
#include "lab/device/process.h"
#include "lab/liar/liars.h"
#include "lab/page/live_page.h"
#include "lab/run/conductor.h"
#include "lab/run/merge.h"
#include "lab/run/mine_folder.h"

namespace meshtime::lab::processes {
namespace {

constexpr double kLeastSpeed = 0.01;
constexpr double kGreatestSpeed = 1000;

struct PlanArguments {
  ScenarioArguments scenario;
  std::string folder;
  double speed = 1;
  std::string hosts;
  std::string host;
  std::string placement = "district";
  int wait_s = 300;
  double delay_ms = 0;
  double slack_ms = 40;
  bool quiet = false;

  void add_to(CLI::App& command, const char* folder_option, const char* folder_help) {
    scenario.add_to(command);
    command.add_option(folder_option, folder, folder_help)->required()->type_name("DIR");
    command.add_option("--speed", speed, "Runs true time this many times as fast as the host's clock")
        ->type_name("X");
    CLI::Option* list =
        command.add_option("--hosts", hosts, "Shares the mine between the machines in this file");
    CLI::Option* self =
        command.add_option("--host", host, "This machine's name in that file, or its place from 0");
    list->type_name("FILE")->needs(self);
    self->type_name("NAME")->needs(list);
    command.add_option("--placement", placement, "Keeps neighbours on one host, or on different ones")
        ->check(CLI::IsMember({"district", "spread"}))
        ->needs(list);
    command.add_option("--wait-s", wait_s, "How long to wait for the other hosts")
        ->check(CLI::Range(1, 86'400));
    // It shows on loopback what a network's delay would do. Off, as a real one has its own. See
    // journal/lab/ferry.md.
    command.add_option("--delay-ms", delay_ms, "Keeps frames for other hosts back this long")
        ->check(CLI::Range(0.0, 1000.0))
        ->needs(list);
    command
        .add_option("--slack-ms", slack_ms, "How far a device may run ahead of a neighbour on another host")
        ->check(CLI::Range(1.0, 400.0))
        ->needs(list);
    command.add_flag("--quiet", quiet, "Shows no progress");
  }

  [[nodiscard]] Plan plan(bool stay_up) const {
    if (!(speed >= kLeastSpeed && speed <= kGreatestSpeed)) {
      throw BadInput(fmt::format("--speed must be from {} to {}", kLeastSpeed, kGreatestSpeed));
    }
    Plan made{.scenario = scenario.load(),
              .folder = folder,
              .speed = speed,
              .stay_up = stay_up,
              .placement = placement == "spread" ? Placement::spread : Placement::district,
              .patience = wait_s * kSecond,
              .delay = static_cast<Nanos>(delay_ms * kMillisecond),
              .slack = static_cast<Nanos>(slack_ms * kMillisecond),
              .quiet = quiet};
    if (hosts.empty()) return made;
    made.hosts = load_hosts(hosts);
    made.self = find_host(made.hosts, host);
    return made;
  }
};

int merge(const std::vector<std::filesystem::path>& folders, const std::filesystem::path& out,
          bool allow_missing) {
  const Merged merged = merge_logbooks(folders, out, allow_missing);
  fmt::print("{}", merged.judgement.summary);
  fmt::print("Report: {}\n", (out / "report.html").string());
  if (merged.crashes > 0) fmt::print("{} device processes crashed\n", merged.crashes);
  const bool passed = allow_missing ? merged.judgement.violations == 0 : merged.judgement.passed();
  return passed && merged.crashes == 0 ? 0 : 1;
}

int run(const PlanArguments& arguments) {
  const Plan plan = arguments.plan(false);
  if (!Conductor(plan).run()) throw NotProven("the run was stopped; `merge` reports on what there is");
  if (plan.host_count() == 1) return merge({plan.folder}, plan.folder, false);
  fmt::print("this host's share is in {}: gather every host's logbook, then `merge` them\n",
             arguments.folder);
  return 0;
}

void up(const PlanArguments& arguments, std::uint16_t port) {
  const Plan plan = arguments.plan(true);
  Conductor conductor(plan);
  const page::LivePage page(conductor.control(), plan.folder, port);
  check::write_file(plan.folder / "url", page.url() + "\n");
  if (!plan.quiet) fmt::print(stderr, "watch the mine at {}\n", page.url());
  conductor.run();
  std::filesystem::remove(plan.folder / "url");
}

void add_merge_command(CLI::App& app, int& exit_code) {
  struct Arguments {
    std::vector<std::string> folders;
    std::string out;
    bool allow_missing = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("merge", "Makes one checked report from the folders of `run` or `up`");
  command->add_option("FOLDER", arguments->folders, "One for each host")->required();
  command->add_option("--out", arguments->out, "The folder for the report")->required()->type_name("DIR");
  // It saves the report of a run that lost a host; nothing was measured. Off, as that host's devices go
  // unchecked. Use it only if the host is gone. See journal/hosts/switches-off-by-default.md.
  command->add_flag("--allow-missing", arguments->allow_missing,
                    "Goes on without hosts that left no logbook");
  command->callback([arguments, &exit_code] {
    exit_code = merge({arguments->folders.begin(), arguments->folders.end()}, arguments->out,
                      arguments->allow_missing);
  });
}

void add_commands(CLI::App& app, int& exit_code) {
  const auto plan = std::make_shared<PlanArguments>();
  CLI::App* command =
      app.add_subcommand("run", "Runs a scenario with one process for each device, and checks it");
  plan->add_to(*command, "--out", "The folder for the devices and the report");
  command->callback([plan, &exit_code] { exit_code = run(*plan); });

  command = app.add_subcommand("up", "Keeps a mine of processes up for clients, until SIGINT or SIGTERM");
  plan->add_to(*command, "--dir", "The folder for the roster and the devices");
  const auto port = std::make_shared<std::uint16_t>(0);
  command->add_option("--port", *port, "Of the live page, on 127.0.0.1; by default a free one");
  command->callback([plan, port] { up(*plan, *port); });

  add_merge_command(app, exit_code);

  const auto device = std::make_shared<std::string>();
  command = app.add_subcommand("start", "Starts a device again whose process was killed from outside");
  command->add_option("DEVICE", *device, "Its folder, as in DIR/devices/7")->required();
  command->callback([device] { start_again(*device); });

  command = app.add_subcommand("device")->group("");
  command->add_option("DEVICE", *device)->required();
  command->callback([] { run_devices(make_liar); });
}

}  // namespace
}  // namespace meshtime::lab::processes

void meshtime::lab::add_run_commands(CLI::App& app, int& exit_code) {
  processes::add_commands(app, exit_code);
}
