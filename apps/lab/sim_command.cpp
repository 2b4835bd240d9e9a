// `meshtime-lab sim`: the deterministic simulation of a scenario.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <memory>

#include "apps/lab/commands.h"
#include "lab/sim/simulation.h"

namespace meshtime::lab {
namespace {

struct SimArguments {
  ScenarioArguments scenario;
  std::string out;
  SimOptions options{.cores = make_device, .threads = 0};
  bool quiet = false;
};

int run_simulation(SimArguments& arguments) {
  const Scenario scenario = arguments.scenario.load();
  const auto began = std::chrono::steady_clock::now();
  const auto wall_s = [&] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
  };
  const double total_s = static_cast<double>(scenario.duration) / 1e9;
  const bool terminal = isatty(STDERR_FILENO) == 1;
  double shown_at = 0;
  if (!arguments.quiet) {
    arguments.options.progress = [&](Nanos now) {
      if (wall_s() < shown_at + (terminal ? 0.5 : 10)) return;
      shown_at = wall_s();
      const double done_s = static_cast<double>(now) / 1e9;
      fmt::print(stderr, "{:.0f} of {:.0f} s, {:.1f}x real time, about {:.0f} s left{}", done_s, total_s,
                 done_s / shown_at, (total_s - done_s) * shown_at / done_s, terminal ? "   \r" : "\n");
    };
  }
  const check::Judgement judgement = simulate(scenario, arguments.options, arguments.out).judgement;
  if (!arguments.quiet) {
    fmt::print(stderr, "Simulated {} devices for {:.0f} s in {:.1f} s: {:.1f}x real time\n",
               scenario.devices(), total_s, wall_s(), total_s / wall_s());
  }
  fmt::print("{}Report: {}\n", judgement.summary,
             (std::filesystem::path(arguments.out) / "report.html").string());
  return judgement.violations == 0 ? 0 : 1;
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
  command.add_flag("--quiet", arguments->quiet, "Show no progress");
  command.callback([arguments, &exit_code] { exit_code = run_simulation(*arguments); });
}

}  // namespace meshtime::lab
