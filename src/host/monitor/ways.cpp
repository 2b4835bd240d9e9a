#include "host/monitor/ways.h"

#include <algorithm>
#include <queue>
#include <set>

#include "common/base/random.h"

namespace meshtime::monitor {
namespace {

constexpr int kMostHops = 200;
/// A link that a report has taken is known to work both ways, so it costs a little less.
constexpr std::int64_t kProvenHop = 4;
constexpr std::int64_t kOtherHop = 5;
/// Shared among the relays of a way that has failed. It outweighs any short cut that a liar has made up.
constexpr std::int64_t kFailure = 100 * kProvenHop;
/// Devices heed only the few gateways that are near them, so one of those is worth no long way round.
constexpr std::int64_t kFailureOfAGateway = 8 * kProvenHop;
constexpr std::int64_t kPerhapsDead = 16 * kProvenHop;
constexpr Nanos kVehicleHop = 15 * kSecond;

}  // namespace

class Ways::Tree {
 public:
  [[nodiscard]] bool has_room(std::size_t most_asked) const {
    return asked_.size() + vehicles_.size() < most_asked &&
           below_.size() + kMostHops + 2 <= Errand::kMaxStops;
  }

  /// Takes the question to `last`, and from there to `device` if that is another.
  void add(DeviceId device, DeviceId last, const std::vector<Node>& nodes) {
    (device == last ? asked_ : vehicles_).insert(device);
    while (nodes[last].hops > 0 && below_.emplace(nodes[last].parent, last).second) last = nodes[last].parent;
  }

  [[nodiscard]] Errand errand(DeviceId gateway) const {
    Errand made{.vehicles = {vehicles_.begin(), vehicles_.end()}};
    list(gateway, made.tree);
    return made;
  }

 private:
  void list(DeviceId device, std::vector<Stop>& stops) const {  // NOLINT(misc-no-recursion): to `kMostHops`.
    const std::size_t place = stops.size();
    stops.push_back({device, asked_.contains(device)});
    for (auto each = below_.lower_bound({device, 0}); each != below_.end() && each->first == device; ++each)
      list(each->second, stops);
    stops[place].below = static_cast<std::uint32_t>(stops.size() - place - 1);
  }

  std::set<DeviceId> asked_;
  std::set<DeviceId> vehicles_;
  std::set<std::pair<DeviceId, DeviceId>> below_;
};

Ways::Ways(const MineReport& report, const Roster& roster, DeviceId asker)
    : nodes_(roster.size()), gateways_(report.gateways_in_touch) {
  gateways_.push_back(asker);
  std::erase_if(gateways_, [&](DeviceId gateway) { return gateway >= nodes_.size(); });
  for (DeviceId device = 0; device < nodes_.size(); ++device) {
    const RosterEntry entry = roster.entry(device).value_or(RosterEntry{});
    nodes_[device] = {.age = INT64_MAX, .relays = !entry.vehicle && !entry.revoked, .vehicle = entry.vehicle};
  }
  const auto relays = [&](DeviceId device) { return device < nodes_.size() && nodes_[device].relays; };
  const auto link = [&](DeviceId one, DeviceId other) {
    if (!relays(one) || !relays(other) || std::ranges::count(nodes_[one].beside, other) > 0) return;
    nodes_[one].beside.push_back(other);
    nodes_[other].beside.push_back(one);
  };
  for (const HeardDevice& heard : report.devices) {
    if (heard.device >= nodes_.size()) continue;
    nodes_[heard.device].age = heard.news_age();
    for (const DeviceId neighbour : heard.neighbours) link(heard.device, neighbour);
    if (const auto via = heard.health.via; via && relays(*via)) {
      nodes_[heard.device].via = via;
      link(heard.device, *via);
    }
  }
  for (DeviceId device = 0; device < nodes_.size(); ++device) {
    if (nodes_[device].age != INT64_MAX) continue;
    for (const DeviceId surveyed : roster.links(device)) link(device, surveyed);
  }
  for (Node& node : nodes_) node.suspicion = node.age > kSilentAfter ? kPerhapsDead : 0;
  for (const HeardDevice& heard : report.devices) {
    for (const DeviceId lost : heard.health.lost) {
      if (relays(lost) && nodes_[lost].age > heard.news_age() + kHealthPeriod / 2)
        nodes_[lost].suspicion = kPerhapsDead;
    }
  }
}

void Ways::find_cheapest() {
  for (Node& node : nodes_) node.cost = kNoWay;
  using Reached = std::pair<std::int64_t, DeviceId>;
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> queue;
  for (const DeviceId gateway : gateways_) {
    Node& root = nodes_[gateway];
    std::tie(root.cost, root.gateway, root.hops) = std::tuple(0, gateway, 0);
    queue.emplace(0, gateway);
  }
  while (!queue.empty()) {
    const auto [cost, device] = queue.top();
    queue.pop();
    const Node& relay = nodes_[device];
    if (cost > relay.cost || relay.hops == kMostHops) continue;
    for (const DeviceId neighbour : relay.beside) {
      Node& next = nodes_[neighbour];
      const std::int64_t total = cost + relay.suspicion + (relay.hops == 0 ? next.directly : 0) +
                                 (next.via == device ? kProvenHop : kOtherHop);
      if (total >= next.cost) continue;
      std::tie(next.cost, next.parent, next.gateway, next.hops) =
          std::tuple(total, device, relay.gateway, relay.hops + 1);
      queue.emplace(total, neighbour);
    }
  }
}

std::vector<DeviceId> Ways::search_for(const Sought& vehicle) const {
  const Node& node = nodes_[vehicle.device];
  if (!node.via) return {};
  const auto reach =
      static_cast<int>(std::min(node.age, kSilentAfter) / kVehicleHop) + 1 + 2 * std::min(vehicle.misses, 3);
  std::vector<std::pair<DeviceId, int>> around{{*node.via, 0}};
  std::set<DeviceId> seen{*node.via};
  for (std::size_t next = 0; next < around.size() && around[next].second < reach; ++next) {
    for (const DeviceId neighbour : nodes_[around[next].first].beside) {
      if (seen.insert(neighbour).second) around.emplace_back(neighbour, around[next].second + 1);
    }
  }
  return {seen.begin(), seen.end()};
}

Ways::Plan Ways::plan(std::span<const Sought> sought, std::size_t most_in_a_tree) {
  find_cheapest();
  Plan plan;
  std::map<DeviceId, Tree> trees;
  last_stops_.clear();
  for (const Sought& each : sought) {
    std::vector<DeviceId> ends = nodes_.at(each.device).vehicle ? search_for(each) : std::vector{each.device};
    std::erase_if(ends, [&](DeviceId end) { return nodes_[end].cost == kNoWay; });
    if (ends.empty()) plan.unreachable.push_back(each.device);
    for (const DeviceId end : ends) {
      const Node& node = nodes_[end];
      Tree& tree = trees[node.gateway];
      if (!tree.has_room(most_in_a_tree)) continue;
      tree.add(each.device, end, nodes_);
      plan.hops = std::max(plan.hops, node.hops + 1);
      // At first, a vehicle is more likely to have moved than a relay to have failed.
      if (end != each.device && each.misses > 1) last_stops_.emplace(each.device, end);
      if (end == each.device && node.hops > 0) last_stops_.emplace(each.device, node.parent);
    }
  }
  for (const auto& [gateway, tree] : trees) plan.errands.push_back(tree.errand(gateway));
  return plan;
}

void Ways::blame(std::span<const DeviceId> unanswered, std::uint64_t salt) {
  std::map<DeviceId, std::int64_t> shares;
  for (const DeviceId device : unanswered) {
    for (auto [each, end] = last_stops_.equal_range(device); each != end; ++each) {
      const Node& last = nodes_[each->second];
      if (last.hops == 0) nodes_[device].directly += kFailure;
      shares[last.gateway] = kFailureOfAGateway;
      for (DeviceId relay = each->second; nodes_[relay].hops > 0; relay = nodes_[relay].parent)
        shares[relay] = std::max(shares[relay], kFailure / std::max(last.hops, 1));
    }
  }
  for (const auto& [relay, share] : shares)
    nodes_[relay].suspicion += share + static_cast<std::int64_t>(mix(salt + relay) % kOtherHop);
}

}  // namespace meshtime::monitor
