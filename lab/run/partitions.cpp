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

void add(std::vector<Partition>& partitions, Gap gap, std::pair<HostIndex, HostIndex> pair, Nanos blur) {
  if (gap.to - gap.from < blur) return;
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
  std::map<HostIndex, std::vector<Gap>> absences;
  for (const History& host : hosts) absences[host.opened.value_or(entry::Opened{}).host] = absences_of(host);
  std::vector<Partition> partitions;
  for (const History& host : hosts) {
    const entry::Opened opened = host.opened.value_or(entry::Opened{});
    for (const auto& [other, gap] : host.silences) {
      if (!absences.contains(other)) continue;
      std::vector<Gap> explained = absences[opened.host];
      std::ranges::copy(absences[other], std::back_inserter(explained));
      for (const Gap rest : without({gap.from, std::min(gap.to, end)}, std::move(explained)))
        add(partitions, rest, std::minmax(opened.host, other),
            static_cast<Nanos>(kHostSilence * opened.speed));
    }
  }
  std::ranges::sort(partitions, {}, &Partition::from);
  return partitions;
}

}  // namespace meshtime::lab::processes
