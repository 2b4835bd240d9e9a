#include "lab/sweep/sweep.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "lab/check/flags.h"
#include "lab/check/parts.h"
#include "lab/check/promises.h"
#include "lab/liar/liars.h"

namespace meshtime::lab {
namespace {

/// Most mines mend in the first. The rest are run again.
constexpr std::array<double, 2> kCalmSeconds{100, kLongestCalmSeconds};
constexpr Nanos kLimitFactor = 2;
constexpr double kSecondsToNewEra = 30;

/// What is wrong with an answer in the calm, if anything.
std::string_view complaint(const Answer& answer, GroupId largest, Nanos allowed, bool long_slew) {
  if (answer.status == Status::unsynchronized) return "unsynchronized";
  if (answer.status == Status::holdover) return "in holdover";
  if (!answer.group_interval || answer.group != largest) return "outside the largest group";
  if (answer.group_interval->half_width() > allowed) return "wide in its group";
  if (!long_slew && answer.interval && answer.interval->half_width() > allowed) return "wide";
  return {};
}

/// A device has mended if it is sound in most of the last rounds.
/// A vehicle is owed a time only among surveyed devices.
void check_tightness(const Trial& trial, const check::Index& index, Nanos from_ns, bool all_surveyed,
                     std::vector<std::string>& failures) {
  const std::vector<check::Site>& sites = index.setup().sites;
  Nanos worst_limit = 0;
  for (const check::Site& site : sites) worst_limit = std::max(worst_limit, site.limit_ns.value_or(0));
  const Nanos allowed = trial.allowance + kLimitFactor * worst_limit;
  const std::span<const check::Round> rounds = index.rounds(from_ns, index.end_ns());
  // Calendars may have set the time afresh, and slewing that away can outlast any calm.
  const bool long_slew = check::wide_since_a_blackout(index, from_ns) &&
                         std::ranges::count(index.outcome().events, "kill", &check::Event::action) > 0;
  std::map<check::Device, std::size_t> complaints;
  std::string example;
  for (const check::Round& round : rounds) {
    const GroupId largest = check::largest_group(round);
    for (const check::Observation* seen : round.sound) {
      if (sites[seen->device].vehicle && !all_surveyed) continue;
      const Answer& answer = seen->answer;
      const std::string_view wrong = complaint(answer, largest, allowed, long_slew);
      if (wrong.empty() || ++complaints[seen->device] != rounds.size() / 2 + 1) continue;
      example = fmt::format("device {} is {}", seen->device, wrong);
      if (answer.reason != Reason::none) example += fmt::format(" ({})", describe(answer.reason));
      if (answer.interval && answer.group_interval) {
        example +=
            fmt::format(": {} us, {} us in its group, {} us allowed", answer.interval->half_width() / 1000,
                        answer.group_interval->half_width() / 1000, allowed / 1000);
      }
    }
  }
  std::erase_if(complaints, [&](const auto& entry) { return entry.second <= rounds.size() / 2; });
  if (!complaints.empty())
    failures.push_back(
        fmt::format("not_mended: {} of {} devices; {}", complaints.size(), sites.size(), example));
}

std::vector<std::string> signs_of_harm(const Trial& trial, const check::Index& index, Nanos from_ns,
                                       bool all_surveyed) {
  std::vector<std::string> failures;
  check_tightness(trial, index, from_ns, all_surveyed, failures);
  for (const check::StampRow& stamp : index.outcome().stamps) {
    // One asked at the very end may still be waiting for its copies.
    if (stamp.issued_ns || index.revoked(stamp.seen) || stamp.seen.true_ns < from_ns ||
        stamp.seen.true_ns > index.end_ns() - 10 * kSecond)
      continue;
    failures.push_back(fmt::format("not_issued: device {} at {:.3f} s", stamp.seen.device,
                                   index.seconds(stamp.seen.true_ns)));
    break;
  }
  check::StandingFlags flags(index.outcome());
  for (const auto& [accused, accusers] : flags.at(index.end_ns())) {
    // Nobody listens to a revoked device, so it cannot show that it has mended.
    if (index.revoked({.true_ns = index.end_ns(), .device = accused})) continue;
    failures.push_back(fmt::format("still_flagged: device {}", accused));
    break;
  }
  return failures;
}

std::string line_for(const check::Breach& breach, const check::Violations::Tally& tally,
                     const check::Index& index) {
  const check::Violation& first = tally.first.front();
  return fmt::format("{}: promise {} broken {} times, first by device {} at {:.3f} s: {}", breach.name,
                     breach.promise, tally.count, first.device, index.seconds(first.true_ns), first.detail);
}

TrialResult run_until_mended(const Trial& trial, const CoreFactory& cores) {
  TrialResult result;
  for (const double calm_s : kCalmSeconds) {
    const Scenario scenario = parse_scenario(trial.toml(calm_s), trial.layout_csv);
    SimResult run;
    try {
      run = simulate(scenario, {.cores = cores, .liars = make_liar});
    } catch (const std::exception& error) {
      return {{fmt::format("threw: {}", error.what())}, trial, calm_s};
    }
    const check::Index index(run.outcome);
    const Nanos from_ns = (kStart + scenario.settle).ns;
    result = {signs_of_harm(trial, index, from_ns, scenario.surveyed == 1),
              trial,
              calm_s,
              run.outcome.answers.size(),
              run.outcome.stamps.size(),
              run.judgement.violations,
              check::time_was_lost(index),
              !run.outcome.flags.empty()};
    const bool mended = result.failures.empty();
    if (result.violations > 0) {
      const check::Violations violations = check::check_promises(index);
      for (const auto& [breach, tally] : violations.by_kind()) {
        if (breach.name == check::kNotClear.name) result.late_stamps = tally.count;
        if (breach.name == check::kStuck.name) result.stuck_stamps = tally.count;
        if (trial.excess != Excess::none && tally.last_ns < from_ns) continue;
        result.failures.push_back(line_for(breach, tally, index));
      }
    }
    // A longer calm may mend a mine, but takes back no broken promise. Late stamps must hide no other fault.
    if (trial.excess == Excess::none ? mended || result.broke_more_than_deadlines() : result.failures.empty())
      break;
  }
  return result;
}

bool is_lateness(const std::string& failure) {
  return failure.starts_with(check::kNotClear.name) || failure.starts_with(check::kStuck.name);
}

}  // namespace

TrialResult run_trial(const Trial& trial, const CoreFactory& cores) {
  TrialResult result = run_until_mended(trial, cores);
  if (std::ranges::all_of(result.failures, is_lateness) || !result.time_lost ||
      result.broke_more_than_deadlines())
    return result;
  result.trial.add_new_era(kSecondsToNewEra);
  return run_until_mended(result.trial, cores);
}

bool shows_only_a_backlog(const TrialResult& result) {
  constexpr std::uint64_t kMostBreaches = 2500;
  const Scenario scenario = parse_scenario(result.trial.toml(result.calm_s), result.trial.layout_csv);
  const bool is_busy =
      scenario.stamps_per_s > 1.5 * std::sqrt(scenario.radio.channels) * std::pow(1 - scenario.radio.loss, 4);
  return scenario.radio.bit_rate < 1'000'000 && is_busy && !result.failures.empty() &&
         std::ranges::all_of(result.failures, is_lateness) && result.violations <= kMostBreaches;
}

}  // namespace meshtime::lab
