#include "device/net/slopes.h"

#include <algorithm>
#include <map>
#include "common/base/sorting.h"

namespace meshtime::net {
namespace {

constexpr std::size_t kMaxSearched = 768;
constexpr int kMaxSearchedHops = 12;

struct Found {
  int hops = 0;
  int leads_to = 0;  ///< The most hops that a way through it reaches, with each hop one further.
};

/// The devices around one, the nearest first.
struct Search {
  Search(const Roster& roster, DeviceId start) : found{{start, {}}}, order{start} {
    for (; opened < order.size() && order.size() < kMaxSearched; ++opened) {
      const int hops = found[order[opened]].hops + 1;
      if (hops > kMaxSearchedHops) break;
      for (const DeviceId next : roster.links(order[opened])) {
        if (found.try_emplace(next, Found{hops, hops}).second) order.push_back(next);
      }
    }
  }

  std::map<DeviceId, Found> found;
  std::vector<DeviceId> order;
  std::size_t opened = 0;  ///< The links of so many have been followed.
};

}  // namespace

// In one tunnel, the usual device has as many links as any, and no more devices than that lie so many hops
// off.
bool branches_near(const Roster& roster, DeviceId here) {
  const Search search(roster, here);
  std::vector<std::size_t> links;
  std::map<int, std::size_t> rings;
  std::size_t most = 0;
  for (const auto& [device, one] : search.found)
    most = std::max({most, links.emplace_back(roster.links(device).size()), ++rings[one.hops]});
  sort_all(links);
  return links.size() > 1 && most > links[links.size() / 2];
}

int hops_between(const Roster& roster, DeviceId one, DeviceId other) {
  if (std::max(one, other) >= roster.size() || roster.links(other).empty()) return 0;
  const Search search(roster, one);
  return search.found.find(search.found.contains(other) ? other : search.order.back())->second.hops;
}

// Hops round a distance up, but from each device of a neighbourhood they round it differently.
DeviceId furthest_from(const Roster& roster, DeviceId other, std::span<const DeviceId> among) {
  std::vector<DeviceId> starts = roster.links(other);
  starts.push_back(other);
  std::vector<int> sums(among.size());
  for (const DeviceId start : starts) {
    const Search search(roster, start);
    for (std::size_t i = 0; i < among.size(); ++i) {
      const auto one = search.found.find(among[i]);
      sums[i] += one == search.found.end() ? kMaxSearchedHops + 1 : one->second.hops;
    }
  }
  return among[static_cast<std::size_t>(std::ranges::max_element(sums) - sums.begin())];
}

std::vector<Slope> slopes(const Roster& roster, DeviceId start, DeviceId here) {
  if (start >= roster.size()) return {};
  auto [found, order, opened] = Search(roster, start);
  if (!found.contains(here)) return {};
  for (std::size_t left = order.size(); left > 0; --left) {
    Found& one = found[order[left - 1]];
    // Where the search stopped, the way may go on.
    if (left > opened) one.leads_to = kMaxSearchedHops;
    for (const DeviceId next : left > opened ? std::vector<DeviceId>() : roster.links(order[left - 1])) {
      if (found[next].hops > one.hops) one.leads_to = std::max(one.leads_to, found[next].leads_to);
    }
  }
  const Found own = found[here];
  std::vector<Slope> all;
  for (const DeviceId neighbour : roster.links(here)) {
    if (const auto one = found.find(neighbour); one != found.end()) {
      all.push_back({neighbour, static_cast<std::int8_t>(one->second.hops - own.hops),
                     static_cast<std::uint8_t>(std::max(0, own.leads_to - one->second.leads_to))});
    }
  }
  return all;
}

}  // namespace meshtime::net
