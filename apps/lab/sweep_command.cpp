// `meshtime-lab sweep`: many small random mines with random faults.
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <map>
#include <memory>
#include <mutex>

#include "apps/lab/commands.h"
#include "host/os/files.h"
#include "host/os/workers.h"
#include "lab/sim/crew.h"
#include "lab/sweep/sweep.h"

namespace meshtime::lab {
namespace {

struct SweepArguments {
  std::uint64_t first = 1;
  std::uint64_t count = 1;
  std::size_t threads = usable_cores();
  bool beyond = false;
  bool one_channel = false;
  bool installed = false;
  bool accidents = false;
  std::string out;
};

/// For the signal handler: the line that names the seed that this thread is running.
thread_local std::array<char, 64> crash_line{};
thread_local std::size_t crash_line_size = 0;

void name_seed_and_die(int signal_number) {
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, crash_line.data(), crash_line_size);
  (void)std::signal(signal_number, SIG_DFL);
  (void)std::raise(signal_number);
}

std::filesystem::path save_trial(const Trial& trial, double calm_s, const std::filesystem::path& folder,
                                 std::uint64_t seed) {
  const std::string name = fmt::format("seed-{}", seed);
  make_folder(folder);
  publish_file(folder / (name + ".csv"), bytes_of(trial.layout_csv), Publish::replace);
  publish_file(folder / (name + ".toml"), bytes_of(trial.toml(calm_s, name + ".csv")), Publish::replace);
  return folder / (name + ".toml");
}

struct Totals {
  std::uint64_t trials = 0;
  std::uint64_t failed = 0;
  std::uint64_t answers = 0;
  std::uint64_t stamps = 0;
  std::uint64_t with_violations = 0;
  std::uint64_t with_flags = 0;
  std::uint64_t with_late_stamps = 0;
};

void print_totals(const std::map<Excess, Totals>& all) {
  for (const auto& [excess, totals] : all) {
    constexpr std::array kTitles{"Within the assumptions", "Two liars side by side",
                                 "Shocks of 5 ppm on a rating of 1"};
    fmt::print(
        "{}: {} seeds, {} failed; {} broke a promise, {} raised a flag; {} answers and {} stamps checked\n",
        kTitles.at(static_cast<std::size_t>(excess)), totals.trials, totals.failed, totals.with_violations,
        totals.with_flags, totals.answers, totals.stamps);
    if (totals.with_late_stamps > 0) {
      fmt::print("{} of them had stamps that took over a minute to get clear of a fall\n",
                 totals.with_late_stamps);
    }
  }
}

int run_sweep(const SweepArguments& arguments) {
  constexpr std::uint64_t kSeedsPerProgressLine = 100;
  for (const int crash : {SIGABRT, SIGSEGV, SIGFPE}) (void)std::signal(crash, name_seed_and_die);
  std::mutex mutex;
  std::map<Excess, Totals> all;
  std::uint64_t done = 0;
  std::uint64_t failed = 0;
  Crew crew(arguments.threads);
  crew.for_each(crew.size(), arguments.count, [&](std::size_t offset) {
    const std::uint64_t seed = arguments.first + offset;
    crash_line_size = fmt::format_to_n(crash_line.data(), crash_line.size(), "seed {}: crashed\n", seed).size;
    const Trial trial = arguments.installed   ? draw_installed_trial(seed)
                        : arguments.accidents ? draw_accident_trial(seed)
                                              : draw_trial(seed, arguments.beyond, arguments.one_channel);
    // A single seed is saved first, in case it crashes.
    if (!arguments.out.empty() && arguments.count == 1)
      save_trial(trial, kLongestCalmSeconds, arguments.out, seed);
    const TrialResult result = run_trial(trial);
    const std::lock_guard lock(mutex);
    Totals& totals = all[trial.excess];
    totals.trials += 1;
    totals.answers += result.answers;
    totals.stamps += result.stamps;
    totals.with_violations += result.violations > 0 ? 1 : 0;
    totals.with_flags += result.flagged ? 1 : 0;
    for (const std::string& failure : result.failures) fmt::print("seed {}: {}\n", seed, failure);
    totals.with_late_stamps += result.late_stamps > 0 ? 1 : 0;
    if (!result.failures.empty()) {
      ++totals.failed;
      ++failed;
      if (!arguments.out.empty()) save_trial(result.trial, result.calm_s, arguments.out, seed);
      (void)std::fflush(stdout);
    }
    if (++done % kSeedsPerProgressLine == 0)
      fmt::print(stderr, "{} of {} seeds, {} failed\n", done, arguments.count, failed);
  });
  print_totals(all);
  return failed == 0 ? 0 : 1;
}

}  // namespace

void add_sweep_command(CLI::App& app, int& exit_code) {
  constexpr std::uint64_t kMostSeeds = 1'000'000'000'000;
  auto arguments = std::make_shared<SweepArguments>();
  CLI::App& command = *app.add_subcommand("sweep", "Simulate small random mines with random faults");
  command.add_option("--seed", arguments->first, "The first seed (1)")
      ->check(CLI::Range(std::uint64_t{0}, kMostSeeds));
  command.add_option("--count", arguments->count, "How many seeds (1)")
      ->check(CLI::Range(std::uint64_t{1}, kMostSeeds));
  command.add_option("--threads", arguments->threads, "Seeds to run at once (one for each core)")
      ->check(CLI::Range(1, 256));
  command.add_flag("--beyond", arguments->beyond, "Break the assumptions, and ask only that the mine mends");
  command.add_flag("--one-channel", arguments->one_channel, "Draw no mine with channels");
  command
      .add_flag("--installed", arguments->installed,
                "Draw Linux hosts with default ratings, and their faults")
      ->excludes("--beyond");
  command
      .add_flag("--accidents", arguments->accidents, "Draw larger mines, with falls, alarms and cut cables")
      ->excludes("--beyond", "--installed");
  command.add_option("--out", arguments->out, "Write each failing seed's scenario here, or the only seed's")
      ->type_name("DIR");
  command.callback([arguments, &exit_code] { exit_code = run_sweep(*arguments); });
}

}  // namespace meshtime::lab
