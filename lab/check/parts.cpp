#include "lab/check/parts.h"

#include <algorithm>

#include "lab/check/timeline.h"

namespace meshtime::check {
namespace {

/// After a longer one, a device cannot be sure that its counter had no fault meanwhile.
constexpr Nanos kLongPause = 50 * kSecond;

std::vector<Device> grow(const std::vector<Site>& sites, const std::vector<const Observation*>& sound,
                         Device first, Device second) {
  std::vector<Device> reached{first, second};
  std::map<Device, int> ways{{first, 2}, {second, 2}};
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (const Device other : sites[reached[next]].neighbours) {
      if (sound[other] != nullptr && sound[other]->component == sound[first]->component && ++ways[other] == 2)
        reached.push_back(other);
    }
  }
  return reached;
}

}  // namespace

Quorums::Quorums(const Index& index, const Round& round) {
  std::vector<const Observation*> by_device(index.setup().sites.size());
  for (const Observations* some : {&round.sound, &round.faulty}) {
    for (const Observation* seen : *some) by_device[seen->device] = seen;
  }
  for (const Seating& seating : index.outcome().seatings) {
    std::set<std::uint32_t>& parts = parts_by_era_[seating.era];
    std::map<std::uint32_t, std::size_t> votes;
    for (const Device voter : seating.voters) {
      const Observation* seen = by_device[voter];
      if (seen != nullptr && ++votes[seen->component] == seating.quorum) parts.insert(seen->component);
    }
  }
}

bool Quorums::held_by_part_of(const Observation& seen) const {
  const auto parts = parts_by_era_.find(seen.answer.era.number);
  return parts == parts_by_era_.end() || parts->second.contains(seen.component);
}

std::vector<bool> well_linked(const Index& index, const Round& round) {
  const std::vector<Site>& sites = index.setup().sites;
  std::vector<const Observation*> sound(sites.size());
  std::uint32_t era = 0;
  for (const Observation* seen : round.sound) {
    sound[seen->device] = seen;
    era = std::max(era, seen->answer.era.number);
  }
  std::vector<bool> linked(sites.size());
  std::vector<bool> tried(sites.size());
  std::size_t largest = 0;
  for (Device device = 0; device < sites.size(); ++device) {
    for (const Device other : sites[device].neighbours) {
      if (other < device || sound[device] == nullptr || sound[other] == nullptr ||
          sound[device]->component != sound[other]->component || (tried[device] && tried[other]))
        continue;
      const std::vector<Device> reached = grow(sites, sound, device, other);
      for (const Device member : reached) tried[member] = true;
      if (reached.size() <= largest) continue;
      largest = reached.size();
      linked.assign(sites.size(), false);
      for (const Device member : reached) linked[member] = true;
    }
  }
  for (const Seating& seating : index.outcome().seatings) {
    const auto votes = std::ranges::count_if(seating.voters, [&](Device voter) { return linked[voter]; });
    if (seating.era == era && static_cast<std::size_t>(votes) < seating.quorum)
      linked.assign(sites.size(), false);
  }
  return linked;
}

bool wide_since_a_blackout(const Index& index, Nanos at) {
  const auto rounds = index.rounds(index.setup().start_ns, at + 1);
  const auto tight = std::find_if(rounds.rbegin(), rounds.rend(),
                                  [](const Round& round) { return moment_of(round).tight >= 0.99; });
  const Nanos since = tight == rounds.rend() ? index.setup().start_ns : tight->true_ns;
  return std::ranges::any_of(index.outcome().seatings, [&](const Seating& seating) {
    const auto restarted = std::ranges::count_if(seating.voters, [&](Device voter) {
      return std::ranges::any_of(index.outcome().events, [&](const Event& event) {
        return restarts(event) && lasts_into(event, since, at) && chose(event, voter);
      });
    });
    return static_cast<std::size_t>(restarted) + seating.quorum > seating.voters.size();
  });
}

namespace {

/// The sound answers of the last round before anything restarted.
std::vector<const Observation*> before_restarts(const Index& index) {
  const std::vector<Event>& events = index.outcome().events;
  const auto first = std::ranges::find_if(events, restarts);
  const auto before =
      index.rounds(index.setup().start_ns, first == events.end() ? index.end_ns() : first->from_ns);
  if (before.empty()) return {};
  return {before.back().sound.begin(), before.back().sound.end()};
}

}  // namespace

bool three_kept_the_time(const Index& index) {
  const std::vector<Event>& events = index.outcome().events;
  const auto first = std::ranges::find_if(events, restarts);
  if (first == events.end()) return true;
  std::set<Device> survivors;
  for (const Observation* seen : before_restarts(index)) {
    const auto stops = [&](const Event& event) {
      const bool frozen =
          event.action == "pause" && event.to_ns.value_or(index.end_ns()) - event.from_ns > kLongPause;
      return (frozen || takes_away(event)) && chose(event, seen->device);
    };
    if (seen->answer.interval && std::ranges::none_of(events, stops) &&
        !index.exempt(seen->device, first->from_ns, index.end_ns()))
      survivors.insert(seen->device);
  }
  return std::ranges::any_of(survivors, [&](Device device) {
    return std::ranges::count_if(index.setup().sites[device].neighbours,
                                 [&](Device other) { return survivors.contains(other); }) >= 2;
  });
}

bool time_was_lost(const Index& index) {
  const Setup& setup = index.setup();
  if (setup.calendar == "battery" || three_kept_the_time(index)) return false;
  const auto anchored = [](const Observation* seen) { return seen->answer.anchored; };
  if (std::ranges::none_of(before_restarts(index), anchored)) return true;
  const auto feeds = std::ranges::count_if(
      index.rounds().back().sound, [&](const Observation* seen) { return setup.sites[seen->device].anchor; });
  return feeds <= setup.tolerated_faults;
}

}  // namespace meshtime::check
