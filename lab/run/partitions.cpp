#include "lab/run/partitions.h"

#include <algorithm>
#include <map>

namespace meshtime::lab::processes {
namespace {

std::vector<Gap> absences_of(const History& host) {
  std::vector<Gap> absences = host.pauses;
  Nanos down = 0;
  for (const Shift& shift : host.shifts) absences.push_back({std::exchange(down, shift.to), shift.from});
  absences.push_back({down, kForever});
  return absences;
}

std::vector<Gap> without(Gap whole, std::vector<Gap> holes) {
  std::ranges::sort(holes, {}, &Gap::from);
  std::vector<Gap> rest;
  for (const Gap hole : holes) {
    if (const Gap before{whole.from, std::min(whole.to, hole.from)}; before.from < before.to)
      rest.push_back(before);
    whole.from = std::max(whole.from, hole.to);
  }
  if (whole.from < whole.to) rest.push_back(whole);
  return rest;
}

std::vector<Gap> both(std::vector<Gap> some, const std::vector<Gap>& more) {
  some.insert(some.end(), more.begin(), more.end());
  return some;
}

void add(std::vector<Partition>& partitions, Gap gap, std::pair<HostIndex, HostIndex> pair, Nanos blur) {
  auto same = std::ranges::find_if(partitions, [&](const Partition& each) {
    return std::abs(each.from - gap.from) < blur && std::abs(each.to - gap.to) < blur;
  });
  if (same == partitions.end()) same = partitions.insert(same, {gap.from, gap.to});
  const auto place = std::ranges::lower_bound(same->pairs, pair);
  if (place == same->pairs.end() || *place != pair) same->pairs.insert(place, pair);
}

}  // namespace

bool Partition::parts(HostIndex a, HostIndex b) const {
  return std::ranges::binary_search(pairs, std::pair<HostIndex, HostIndex>(std::minmax(a, b)));
}

std::vector<Partition> find_partitions(std::span<const History> hosts, Nanos end) {
  std::map<HostIndex, const History*> by_index;
  for (const History& host : hosts) by_index[host.opened.value_or(entry::Opened{}).host] = &host;
  std::vector<Partition> partitions;
  for (const auto& [self, host] : by_index) {
    const auto blur = static_cast<Nanos>(kHostSilence * host->opened.value_or(entry::Opened{}).speed);
    for (const auto& [index, gap] : host->silences) {
      if (!by_index.contains(index)) continue;
      const History& other = *by_index.at(index);
      const std::vector<Gap> absences = both(absences_of(*host), absences_of(other));
      for (const Gap rest : without({gap.from, std::min(gap.to, end)}, absences)) {
        std::vector<Gap> proven = without(rest, both(host->lapses, other.lapses));
        std::erase_if(proven, [&](Gap each) { return each.to - each.from < blur; });
        if (!proven.empty())
          add(partitions, {proven.front().from, proven.back().to}, std::minmax(self, index), blur);
      }
    }
  }
  std::ranges::sort(partitions, {}, &Partition::from);
  return partitions;
}

Nanos time_too_busy(const History& host) {
  Nanos sum = 0;
  for (const Gap lapse : host.lapses) {
    for (const Gap rest : without(lapse, absences_of(host))) sum += rest.to - rest.from;
  }
  return sum;
}

}  // namespace meshtime::lab::processes
