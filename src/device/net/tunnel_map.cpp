#include "device/net/tunnel_map.h"

#include <algorithm>
#include <set>

#include "common/base/sorting.h"

namespace meshtime::net {
namespace {

/// With so many in range of each other, their links may show nothing of their order.
constexpr std::size_t kRoomful = 20;

Path as_a_set(Path devices) {
  sort_all(devices);
  devices.erase(std::unique(devices.begin(), devices.end()), devices.end());
  return devices;
}

std::size_t shared_by(const Path& one, const Path& other) {
  std::size_t shared = 0;
  auto next = other.begin();
  for (const DeviceId device : one) {
    while (next != other.end() && *next < device) ++next;
    shared += next != other.end() && *next == device ? 1U : 0U;
  }
  return shared;
}

double squared_distance(const Coordinates& one, const Coordinates& other) {
  double sum = 0;
  for (std::size_t axis = 0; axis < one.size(); ++axis) {
    const auto apart = static_cast<double>(one.at(axis) - other.at(axis));
    sum += apart * apart;
  }
  return sum;
}

}  // namespace

void TunnelMap::Lists::add(const Lists& more) {
  are_known = are_known && more.are_known;
  whole_at = std::min(whole_at, more.whole_at);
}

void TunnelMap::Evidence::add(const Evidence& more) {
  of_all.add(more.of_all);
  of_the_unsurveyed.add(more.of_the_unsurveyed);
}

const TunnelMap::Stop* TunnelMap::Walk::find(DeviceId device) const {
  const auto found = std::ranges::find(stops, device, &Stop::device);
  return found == stops.end() ? nullptr : &*found;
}

Path TunnelMap::Walk::path_to(const Stop& stop) const {
  Path path(stop.distance);
  for (const Stop* one = &stop; one->distance > 0; one = &stops[one->after])
    path[one->distance - 1U] = one->device;
  return path;
}

bool TunnelMap::learn(const SignedList& list) {
  std::optional<NeighbourList> said = list.read();
  const auto known = lists_.find(list.device);
  const bool is_of_that_start = known != lists_.end() && known->second.boot == list.boot;
  if (!said || said->edition == 0 || context_.is_vehicle(list.device) ||
      (is_of_that_start && said->edition < known->second.edition) || !list.is_signed(context_.roster()))
    return false;
  const auto more = said->unsurveyed.value_or(NeighbourList::Unsurveyed{});
  said->hears.insert(said->hears.end(), more.lost.begin(), more.lost.end());
  std::erase_if(said->hears, [&](DeviceId one) { return one == list.device || context_.is_vehicle(one); });
  const Learned fresh{as_a_set(std::move(said->hears)), list.boot, said->edition, context_.now,
                      more.is_partial};
  const bool is_better = known == lists_.end() || known->second.claims != fresh.claims || !fresh.is_partial;
  if (known == lists_.end() && lists_.size() == kMaxStops) lists_.clear();
  lists_[list.device] = fresh;
  ++edition_;
  return is_better;
}

std::optional<std::pair<Uptime, bool>> TunnelMap::learned(DeviceId device) const {
  const auto found = lists_.find(device);
  if (found == lists_.end()) return std::nullopt;
  return std::pair(found->second.at, !found->second.is_partial);
}

Path TunnelMap::surveyed_links(DeviceId device) const {
  const Roster& roster = context_.roster();
  if (device >= roster.size()) return {};
  if (std::exchange(rooms_roster_, roster.head()) != roster.head()) rooms_.clear();
  if (const auto known = rooms_.find(device); known != rooms_.end()) return known->second;
  Path links = roster.links(device);
  if (links.size() > kRoomful && rooms_.size() < kMaxLinks * 2) rooms_.emplace(device, links);
  return links;
}

// A link needs the word of both its ends, unless nothing is known of one.
Path TunnelMap::links(DeviceId device) const {
  Path all = surveyed_links(device);
  if (const auto own = lists_.find(device); own != lists_.end()) {
    for (const DeviceId other : own->second.claims) {
      const auto theirs = lists_.find(other);
      if (theirs == lists_.end() ? !is_surveyed(other) : contains(theirs->second.claims, device))
        all.push_back(other);
    }
  } else if (all.empty()) {
    for (const auto& [other, list] : lists_) {
      if (contains(list.claims, device)) all.push_back(other);
    }
  }
  return lists_.empty() ? all : as_a_set(std::move(all));
}

Path TunnelMap::circle_of(DeviceId device) const {
  Path circle = links(device);
  circle.insert(std::ranges::lower_bound(circle, device), device);
  return circle;
}

// A link that only one end tells of could be a short cut, unless a neighbour of both shows that it is not.
TunnelMap::Evidence TunnelMap::evidence_of(DeviceId device, const Path& circle) const {
  Lists own{false, std::nullopt};
  if (const auto list = lists_.find(device); list != lists_.end()) {
    const auto is_borne_out = [&](DeviceId other) {
      return contains(circle, other) || shared_by(circle, links(other)) > 0;
    };
    own.are_known = true;
    if (!list->second.is_partial && std::ranges::all_of(list->second.claims, is_borne_out))
      own.whole_at = list->second.at;
  }
  return {own, is_surveyed(device) ? Lists{} : own};
}

std::vector<Coordinates> TunnelMap::positions_of(const Path& circle) const {
  std::vector<Coordinates> positions;
  for (std::size_t i = 0; i < circle.size() && circle.size() > kRoomful; ++i) {
    const std::optional<Coordinates> position = context_.roster().site(circle[i]).position;
    if (!position) return {};
    positions.push_back(*position);
  }
  return positions;
}

bool TunnelMap::is_out_of_use(DeviceId device) const {
  const RosterEntry entry = context_.roster().entry(device).value_or(RosterEntry{});
  return device != context_.self() && (entry.revoked || entry.parked);
}

const TunnelMap::Node& TunnelMap::node(DeviceId device) const {
  const auto [known, fresh] = nodes_.try_emplace(device);
  Node& node = known->second;
  if (!fresh) return node;
  const Path own = circle_of(device);
  const auto self = static_cast<std::size_t>(std::ranges::find(own, device) - own.begin());
  const std::vector<Coordinates> positions = positions_of(own);
  std::vector<Path> circles;
  for (const DeviceId one : own) node.evidence.add(evidence_of(one, circles.emplace_back(circle_of(one))));
  // Near a dead end, several share as many neighbours with one. The nearest of them has the fewest others.
  const auto nearness = [&](std::size_t from, std::size_t to) {
    return positions.empty()
               ? static_cast<double>((shared_by(circles[from], circles[to]) + 1) * (kMaxLinks + 2) -
                                     circles[to].size())
               : -squared_distance(positions[from], positions[to]);
  };
  std::vector<double> near;
  near.reserve(own.size());
  for (std::size_t i = 0; i < own.size(); ++i) near.push_back(nearness(self, i));
  for (std::size_t i = 0; i < own.size(); ++i) {
    const double back = nearness(i, self);
    bool is_next = i != self;
    for (std::size_t third = 0; is_next && third < own.size(); ++third) {
      is_next = near[third] <= near[i] || !std::ranges::binary_search(circles[i], own[third]) ||
                nearness(i, third) <= back;
    }
    if (is_next) node.adjacent.push_back(own[i]);
  }
  node.links = static_cast<std::uint16_t>(own.size() - 1);
  node.is_out_of_use = is_out_of_use(device);
  return node;
}

TunnelMap::Walk TunnelMap::walk(DeviceId start, std::size_t furthest, std::span<const Gap> gaps) const {
  if (std::exchange(nodes_edition_, edition()) != edition() || nodes_.size() > kMaxStops) nodes_.clear();
  Walk walk{.stops = {{start}}};
  std::set seen{start};
  std::vector<std::size_t> links;
  bool branches = false;
  for (std::size_t place = 0; place < walk.stops.size(); ++place) {
    const Node& at = node(walk.stops[place].device);
    walk.stops[place].links = at.links;
    const Stop here = walk.stops[place];
    if (here.distance == furthest) continue;
    links.push_back(at.links);
    walk.evidence.add(at.evidence);
    branches = branches || at.adjacent.size() > 2;
    // The tunnel is still there where its devices are not.
    Path onward = at.adjacent;
    for (std::size_t i = 0; i < onward.size() && !walk.is_cut_short(); ++i) {
      const DeviceId next = onward[i];
      if (contains(gaps, Gap{here.device, next}) || contains(gaps, Gap{next, here.device}) ||
          !seen.insert(next).second)
        continue;
      if (const Node& there = node(next); there.is_out_of_use) {
        onward.insert(onward.end(), there.adjacent.begin(), there.adjacent.end());
        branches = branches || there.adjacent.size() > 2;
      } else {
        walk.stops.push_back(
            {next, static_cast<std::uint16_t>(here.distance + 1), static_cast<std::uint16_t>(place)});
      }
    }
  }
  // A stub or a loop that is shorter than a link can be mistaken for a stretch of the tunnel.
  sort_all(links);
  if (const std::size_t usual = links.at(links.size() / 2); branches || links.back() > usual)
    walk.doubt = 2 + usual / 4;
  return walk;
}

TunnelMap::Walk TunnelMap::fall_around(DeviceId device, std::size_t devices) const {
  const std::size_t doubt = walk(device, devices).doubt;
  Walk fall = walk(device, devices - 1 + doubt);
  fall.doubt = doubt;
  return fall;
}

std::map<DeviceId, int> TunnelMap::hops_from(DeviceId start, int most) const {
  std::map<DeviceId, int> found{{start, 0}};
  Path order{start};
  for (std::size_t place = 0; place < order.size() && order.size() < kMaxStops; ++place) {
    const int hops = found[order[place]] + 1;
    if (hops > most) break;
    for (const DeviceId next : links(order[place])) {
      if (found.try_emplace(next, hops).second) order.push_back(next);
    }
  }
  return found;
}

}  // namespace meshtime::net
