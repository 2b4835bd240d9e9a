#include "lab/run/physical_limit.h"

#include <algorithm>
#include <map>

#include "lab/describe/describe.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kSamples = 8;
constexpr std::size_t kMembers = 4;

using Round = std::vector<const check::Observation*>;

std::vector<DeviceNumber> likely_members(Round round) {
  const auto width = [](const check::Observation* seen) {
    return seen->answer.group_interval.value_or(Interval<MeshTime>{}).width();
  };
  std::stable_sort(round.begin(), round.end(), [&](auto* a, auto* b) { return width(a) < width(b); });
  std::map<GroupId, std::size_t> taken;
  std::vector<DeviceNumber> members;
  for (const check::Observation* seen : round) {
    if (taken[seen->answer.group]++ < kMembers) members.push_back(seen->device);
  }
  return members;
}

}  // namespace

void add_physical_limits(const Mine& mine, check::Outcome& outcome) {
  const Scenario& scenario = mine.scenario();
  std::map<std::uint32_t, Round> rounds;
  for (const auto& [round, seen] : outcome.answers) {
    if (seen.true_ns >= (kStart + scenario.settle).ns && seen.answer.group_interval && !seen.faulty &&
        !scenario.is_vehicle(seen.device)) {
      rounds[round].push_back(&seen);
    }
  }
  std::vector<std::pair<Nanos, Nanos>> sums_and_counts(scenario.layout.fixed_devices());
  const std::size_t step = rounds.size() / kSamples + 1;
  for (std::size_t index = 0; const auto& [number, round] : rounds) {
    if (index++ % step != 0) continue;
    const auto limits = physical_limits(mine, likely_members(round), round.front()->true_ns - kStart.ns);
    for (std::size_t device = 0; device < limits.size(); ++device) {
      auto& [sum, count] = sums_and_counts[device];
      sum += limits[device].value_or(0);
      if (limits[device]) outcome.setup.sites[device].limit_ns = sum / ++count;
    }
  }
}

}  // namespace meshtime::lab::processes
