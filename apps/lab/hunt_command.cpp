// `meshtime-lab hunt`: a search for the most harmful liar in one scenario.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "apps/lab/commands.h"
#include "host/os/files.h"
#include "host/os/workers.h"
#include "lab/sweep/hunt.h"

namespace meshtime::lab {
namespace {

struct HuntArguments {
  ScenarioArguments scenario;
  HuntOptions options{.threads = usable_cores()};
  std::filesystem::path out;
};

int run_hunt(HuntArguments& arguments) {
  arguments.options.seed = arguments.scenario.load().seed;
  arguments.scenario.seed.clear();  // Each plot has its own.
  const Scenario scenario = arguments.scenario.load();
  make_folder(arguments.out);
  publish_file(arguments.out / "layout.csv", bytes_of(scenario.source.layout_csv), Publish::replace);
  const auto row = [](const auto&... cells) {
    fmt::print("{:<10}{:<7}{:>10}{:>10}{:>10}{:>9}{:>8}  {}\n", cells...);
  };
  row("lie", "role", "holdover%", "p99 us", "drag ppm", "wait ms", "strain", "broken");
  bool broken = false;
  for (const auto& [plot, harm] : hunt(scenario, arguments.options)) {
    publish_file(arguments.out / (plot.how + ".toml"), bytes_of(scenario_text(scenario, plot)),
                 Publish::replace);
    row(plot.how, plot.role, check::show(100 * harm.holdover_share), check::show(harm.half_width_us),
        check::show(harm.drag_ppm), check::show(harm.stamp_wait_ms), check::show(harm.strain), harm.broken);
    broken = broken || !harm.broken.empty();
  }
  fmt::print("Repeat one with: meshtime-lab sim {}/LIE.toml --out DIR", arguments.out.string());
  for (const std::string& setting : arguments.scenario.settings) fmt::print(" --set '{}'", setting);
  fmt::print("\n");
  return broken ? 1 : 0;
}

}  // namespace

void add_hunt_command(CLI::App& app, int& exit_code) {
  auto arguments = std::make_shared<HuntArguments>();
  CLI::App& command = *app.add_subcommand("hunt", "Search for the one liar that harms a scenario most");
  arguments->scenario.add_to(command);
  std::vector<std::string>& lies = arguments->options.lies;
  for (const std::string_view lie : lie_names()) lies.emplace_back(lie);
  command.add_option("--how", lies, "The lies to try (all)")
      ->check(CLI::IsMember(std::vector(lies)))
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--generations", arguments->options.generations,
                  "Each tries every lie once for each role (3)")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--threads", arguments->options.threads, "Runs at once (one for each core)")
      ->check(CLI::Range(1, 256));
  command.add_option("--out", arguments->out, "Gets the worst scenario found for each lie")
      ->required()
      ->type_name("DIR");
  command.callback([arguments, &exit_code] { exit_code = run_hunt(*arguments); });
}

}  // namespace meshtime::lab
