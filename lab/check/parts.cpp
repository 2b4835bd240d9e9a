#include "lab/check/parts.h"

#include <algorithm>

namespace meshtime::check {
namespace {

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
  const auto parts = parts_by_era_.find(seen.answer.era);
  return parts == parts_by_era_.end() || parts->second.contains(seen.component);
}

std::vector<bool> well_linked(const Index& index, const Round& round) {
  const std::vector<Site>& sites = index.setup().sites;
  std::vector<const Observation*> sound(sites.size());
  std::uint32_t era = 0;
  for (const Observation* seen : round.sound) {
    sound[seen->device] = seen;
    era = std::max(era, seen->answer.era);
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

}  // namespace meshtime::check
