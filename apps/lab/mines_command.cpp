// `meshtime-lab mines`: many drawn mines of batteries at work, with a line of figures for each.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <memory>
#include <mutex>

#include "apps/lab/commands.h"
#include "host/os/files.h"
#include "host/os/workers.h"
#include "lab/check/analysis.h"
#include "lab/sim/crew.h"
#include "lab/sim/simulation.h"
#include "lab/sweep/working_mine.h"
#include "lab/sweep/working_result.h"

namespace meshtime::lab {
namespace {

using check::show;

struct MinesArguments {
  std::uint64_t first = 1;
  std::uint64_t count = 4;
  std::size_t threads = usable_cores();
  WorkingOptions options;
  bool draw_only = false;
  std::vector<std::string> settings;
  std::filesystem::path out;
};

struct Column {
  const char* title;
  check::Figures WorkingResult::*span;
  const char* figure;
  bool share = false;  ///< More is then better, and it is shown in percent.

  [[nodiscard]] double of(const WorkingResult& result) const {
    const auto found = (result.*span).find(figure);
    return found == (result.*span).end() ? check::kNotKnown : found->second * (share ? 100 : 1);
  }
};

constexpr std::array kColumns{
    Column{"p99_us", &WorkingResult::calm, "half_width_answers_p99_us"},
    Column{"frames", &WorkingResult::whole, "time_frames_per_s"},
    Column{"wait_ms", &WorkingResult::calm, "stamp_wait_p99_ms"},
    Column{"witn%", &WorkingResult::calm, "witnessed_in_120s_share", true},
    Column{"clear%", &WorkingResult::calm, "clear_in_60s_share", true},
    Column{"mA", &WorkingResult::whole, "current_p50_ma"},
    Column{"mA_p99", &WorkingResult::whole, "current_p99_ma"},
    Column{"+tight%", &WorkingResult::whole, "group_tight_share", true},
    Column{"+clear%", &WorkingResult::whole, "clear_in_60s_share", true},
    Column{"+wait", &WorkingResult::whole, "burst_wait_p99_ms"},
    Column{"+lost", &WorkingResult::whole, "stamps_not_recovered"},
};

std::string row_of(const auto& cell, const auto&... first) {
  std::string row = fmt::format("{:<8}{:<8}{:>7}{:>6}{:>3}{:>5}{:>8}{:>8}{:>9}", first...);
  for (const Column& column : kColumns) row += fmt::format(" {:>7}", cell(column));
  return row;
}

void print_mine(const WorkingMine& mine, const Scenario& scenario, const WorkingResult& result) {
  const std::string row =
      row_of([&](const Column& column) { return show(column.of(result)); }, scenario.seed,
             kShapeNames.at(static_cast<std::size_t>(mine.shape)),
             fmt::format("{}+{}", scenario.layout.fixed_devices(), scenario.mine.vehicles),
             fmt::format("{}/{}", result.neighbours_p50, result.neighbours_max), scenario.radio.channels,
             fmt::format("{:.0f}%", 100 * scenario.radio.loss),
             fmt::format("{}/{}", scenario.stamps_per_s, scenario.gateways.size()),
             show(100 * result.tight_share), result.not_issued);
  fmt::print("{}  {}{}{}\n", row, result.served() ? "served" : "MISS",
             result.broken.empty() ? "" : "; BROKE ", fmt::join(result.broken, ", "));
  (void)std::fflush(stdout);
}

/// True if 95% of the mines served, and none broke a promise.
bool summarise(const std::vector<WorkingResult>& results) {
  for (const bool worst : {false, true}) {
    const auto cell = [&](const Column& column) {
      std::vector<double> values;
      for (const WorkingResult& result : results) {
        if (!std::isnan(column.of(result))) values.push_back(column.of(result));
      }
      return show(check::percentile(values, !worst ? 0.5 : column.share ? 0 : 1));
    };
    fmt::print("{}\n", row_of(cell, worst ? "worst" : "median", "", "", "", "", "", "", "", ""));
  }
  const auto count = [&](auto holds) { return std::ranges::count_if(results, holds); };
  const auto served = count(&WorkingResult::served);
  const auto broke = count([](const WorkingResult& result) { return !result.broken.empty(); });
  fmt::print(
      "{} of {} mines served in calm, where 95% must: {} were tight, and {} issued every stamp. {} kept to "
      "two time "
      "frames a second. {} broke a promise.\n",
      served, results.size(), count([](const WorkingResult& result) { return result.tight_share >= 0.99; }),
      count([](const WorkingResult& result) { return result.not_issued == 0; }),
      count([](const WorkingResult& result) { return result.whole.at("time_frames_per_s") <= 2; }), broke);
  return broke == 0 && 100 * served >= 95 * std::ssize(results);
}

int run_mines(const MinesArguments& arguments) {
  if (!arguments.out.empty()) make_folder(arguments.out);
  if (!arguments.draw_only) {
    fmt::print("{}\n", row_of([](const Column& column) { return column.title; }, "seed", "shape", "devices",
                              "hears", "ch", "loss", "load/gw", "tight%", "unissued"));
  }
  std::mutex mutex;
  std::vector<WorkingResult> results;
  Crew crew(arguments.threads);
  crew.for_each(crew.size(), arguments.count, [&](std::size_t offset) {
    const WorkingMine mine = draw_working_mine(arguments.first + offset, arguments.options);
    const std::string name = fmt::format("mine-{}", arguments.first + offset);
    Scenario scenario = parse_scenario(mine.toml, mine.layout_csv, arguments.settings);
    scenario.name = name;
    if (!arguments.out.empty()) {
      publish_file(arguments.out / (name + ".csv"), bytes_of(mine.layout_csv), Publish::replace);
      publish_file(arguments.out / (name + ".toml"), bytes_of(mine.toml), Publish::replace);
    }
    if (arguments.draw_only) return;
    WorkingResult result =
        judge_working_mine(simulate(scenario, {.cores = make_device}).outcome, mine.calm_until);
    const std::lock_guard lock(mutex);
    print_mine(mine, scenario, result);
    results.push_back(std::move(result));
  });
  return arguments.draw_only || summarise(results) ? 0 : 1;
}

}  // namespace

void add_mines_command(CLI::App& app, int& exit_code) {
  constexpr std::uint64_t kMostSeeds = 1'000'000'000'000;
  auto arguments = std::make_shared<MinesArguments>();
  CLI::App& command =
      *app.add_subcommand("mines", "Simulate drawn mines of batteries at work, with an accident");
  command.add_option("--seed", arguments->first, "The first seed (1)")
      ->check(CLI::Range(std::uint64_t{0}, kMostSeeds));
  command.add_option("--count", arguments->count, "How many seeds (4: one of each shape)")
      ->check(CLI::Range(std::uint64_t{1}, kMostSeeds));
  command.add_option("--threads", arguments->threads, "Mines to run at once (one for each core)")
      ->check(CLI::Range(1, 256));
  command.add_flag("--small", arguments->options.small, "Draw 40 to 80 devices, not 100 to 400");
  command.add_flag("--calm", arguments->options.calm, "End before the accident");
  command
      .add_option("--set", arguments->settings, "Replaces a key in every mine, as for sim; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.add_option("--out", arguments->out, "Write each mine's scenario here, as drawn")->type_name("DIR");
  command.add_flag("--draw-only", arguments->draw_only, "Write the scenarios, and run none")->needs("--out");
  command.callback([arguments, &exit_code] { exit_code = run_mines(*arguments); });
}

}  // namespace meshtime::lab
