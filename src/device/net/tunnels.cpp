#include "device/net/tunnels.h"

#include <algorithm>
#include <set>

namespace meshtime::net {
namespace {

using Circle = std::vector<DeviceId>;

/// A device and its neighbours, in rising order.
Circle circle_of(const Roster& roster, DeviceId device) {
  Circle circle = device < roster.size() ? roster.links(device) : Circle();
  circle.insert(std::ranges::lower_bound(circle, device), device);
  return circle;
}

/// Near a dead end, several share as many with `from`. The nearest of them has the fewest others.
std::size_t nearness(const Circle& from, const Circle& to) {
  std::size_t shared = 0;
  auto other = to.begin();
  for (const DeviceId device : from) {
    while (other != to.end() && *other < device) ++other;
    shared += other != to.end() && *other == device ? 1U : 0U;
  }
  return (shared + 1) * (kMaxLinks + 2) - to.size();
}

}  // namespace

const std::vector<DeviceId>& Tunnels::adjacent(DeviceId device) {
  const auto [known, fresh] = adjacent_.try_emplace(device);
  if (!fresh) return known->second;
  const Circle own = circle_of(roster_, device);
  links_.insert(std::ranges::upper_bound(links_, own.size() - 1), own.size() - 1);
  std::vector<Circle> circles;
  std::vector<std::size_t> near;
  near.reserve(own.size());
  for (const DeviceId one : own) near.push_back(nearness(own, circles.emplace_back(circle_of(roster_, one))));
  for (std::size_t i = 0; i < own.size(); ++i) {
    const std::size_t back = nearness(circles[i], own);
    bool is_next = own[i] != device;
    for (std::size_t third = 0; is_next && third < own.size(); ++third) {
      is_next = near[third] <= near[i] || !std::ranges::binary_search(circles[i], own[third]) ||
                nearness(circles[i], circles[third]) <= back;
    }
    if (is_next) known->second.push_back(own[i]);
  }
  return known->second;
}

std::vector<Tunnels::Stop> Tunnels::walk(DeviceId start, std::size_t furthest, std::span<const Gap> gaps) {
  std::vector<Stop> stops{{start}};
  std::set seen{start};
  for (std::size_t place = 0; place < stops.size() && stops[place].distance < furthest; ++place) {
    const Stop here = stops[place];
    for (const DeviceId next : adjacent(here.device)) {
      const auto parts = [&](Gap gap) {
        return gap == Gap{here.device, next} || gap == Gap{next, here.device};
      };
      if (stops.size() == kMaxStops) return stops;
      if (std::ranges::none_of(gaps, parts) && seen.insert(next).second)
        stops.push_back(
            {next, static_cast<std::uint16_t>(here.distance + 1), static_cast<std::uint16_t>(place)});
    }
  }
  return stops;
}

// A stub or a loop that is shorter than a link can be mistaken for a stretch of the tunnel.
std::size_t Tunnels::doubt() const {
  const bool branches = std::ranges::any_of(adjacent_, [](const auto& one) { return one.second.size() > 2; });
  const std::size_t usual = links_.at(links_.size() / 2);
  return branches || links_.back() > usual ? 2 + usual / 4 : 0;
}

}  // namespace meshtime::net
