#include "lab/world/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <queue>
#include <tuple>
#include <unordered_set>

#include "common/base/error.h"
#include "common/base/text.h"

namespace meshtime::lab {
namespace {

constexpr double kRounding = 1e-7;  ///< Metres that sums of lengths may be off by.
constexpr double kJustBefore = 1e-4;
constexpr double kMaxFixedDevices = 500'000;
constexpr std::size_t kMaxTunnels = 20'000;

void check_devices(const std::vector<double>& devices_at_m, bool is_dead_end, double length_m,
                   double spacing_m) {
  constexpr double kLeastGapM = 0.1;
  constexpr double kSlackM = 0.01;
  if (is_dead_end && (devices_at_m.empty() || devices_at_m.back() != length_m))
    throw BadInput(fmt::format("devices_at_m must end with {}, as a dead end has a device", length_m));
  double last_m = 0;
  for (std::size_t next = 0; next < devices_at_m.size() + (is_dead_end ? 0 : 1); ++next) {
    const double metres = next < devices_at_m.size() ? devices_at_m[next] : length_m;
    if (!(metres - last_m >= kLeastGapM - kSlackM && metres - last_m <= spacing_m + kSlackM)) {
      throw BadInput(
          fmt::format("devices_at_m leaves a gap from {} to {} m, but gaps are from {} m to spacing_m = {}",
                      last_m, metres, kLeastGapM, spacing_m));
    }
    last_m = metres;
  }
}

/// Of the device that is `step` from the tunnel's mouth.
double metres_of(const Tunnel& tunnel, DeviceNumber step, double spacing_m) {
  return step == 0 || tunnel.devices_at_m.empty() ? step * spacing_m : tunnel.devices_at_m[step - 1];
}

/// The first and last step of a device between two places.
std::pair<DeviceNumber, DeviceNumber> steps_between(const Tunnel& tunnel, double low_m, double high_m,
                                                    double spacing_m) {
  const std::vector<double>& at_m = tunnel.devices_at_m;
  if (at_m.empty()) {
    return {static_cast<DeviceNumber>(std::max(std::ceil(low_m / spacing_m), 0.0)),
            std::min(static_cast<DeviceNumber>(std::floor(high_m / spacing_m)), tunnel.devices)};
  }
  return {
      low_m <= 0 ? 0 : static_cast<DeviceNumber>(std::ranges::lower_bound(at_m, low_m) - at_m.begin()) + 1,
      static_cast<DeviceNumber>(std::ranges::upper_bound(at_m, high_m) - at_m.begin())};
}

}  // namespace

std::optional<double> Stretch::distance_to(Place place) const {
  if (place.tunnel != tunnel || place.metres < std::min(from_m, to_m) - kRounding ||
      place.metres > std::max(from_m, to_m) + kRounding) {
    return std::nullopt;
  }
  return distance_m + std::abs(place.metres - from_m);
}

std::optional<double> distance_to(const Reach& reach, Place place) {
  std::optional<double> best;
  for (const Stretch& stretch : reach) {
    const std::optional<double> distance = stretch.distance_to(place);
    if (distance && (!best || *distance < *best)) best = distance;
  }
  return best;
}

Place Layout::parse_place(std::string_view text) const {
  if (text == "portal") return {};
  const std::size_t at = text.rfind('@');
  if (at == std::string_view::npos) {
    throw BadInput(fmt::format("'{}' is not a place: write portal or tunnel@metres", text));
  }
  const std::string_view name = text.substr(0, at);
  const auto tunnel = std::find_if(tunnels_.begin(), tunnels_.end(), [&](auto& t) { return t.name == name; });
  if (tunnel == tunnels_.end()) {
    throw BadInput(fmt::format("the place '{}' does not exist: there is no tunnel '{}'", text, name));
  }
  const double metres = parse_number<double>(text.substr(at + 1)).value_or(NAN);
  if (!std::isfinite(metres)) {
    throw BadInput(fmt::format("'{}' is not a place: a number of metres must follow the @", text));
  }
  if (metres < 0 || metres > std::max(tunnel->length_m, tunnel->given_m) + kRounding) {
    throw BadInput(
        fmt::format("the place '{}' does not exist: {} runs from 0 to {} m", text, name, tunnel->given_m));
  }
  return {static_cast<std::uint32_t>(tunnel - tunnels_.begin()), std::min(metres, tunnel->length_m)};
}

Place Layout::on_grid(std::string_view text) {
  const Place place = parse_place(text);
  double metres = std::round(place.metres / spacing_m_) * spacing_m_;
  if (!tunnels_.empty() &&
      (tunnels_[place.tunnel].devices == 0 || !tunnels_[place.tunnel].devices_at_m.empty())) {
    const Tunnel& tunnel = tunnels_[place.tunnel];
    const auto next = std::ranges::lower_bound(tunnel.devices_at_m, place.metres);
    const double before = next == tunnel.devices_at_m.begin() ? 0 : *std::prev(next);
    const double after = next == tunnel.devices_at_m.end() ? tunnel.length_m : *next;
    metres = place.metres - before < after - place.metres ? before : after;
  }
  moved_m_ = std::max(moved_m_, std::abs(metres - place.metres));
  return {place.tunnel, metres};
}

std::uint32_t Layout::junction_at(Place place) {
  std::vector<Stop>& stops = stops_[place.tunnel];
  const auto next =
      std::find_if(stops.begin(), stops.end(), [&](Stop s) { return s.metres >= place.metres; });
  if (next != stops.end() && next->metres == place.metres) return next->junction;
  const auto junction = static_cast<std::uint32_t>(junctions_.size());
  stops.insert(next, {place.metres, junction});
  junctions_.push_back({place});
  return junction;
}

void Layout::add_tunnel(std::string_view name, std::string_view from, std::string_view to, double length_m,
                        std::optional<std::vector<double>> devices_at_m) {
  if (name.empty() || name == "portal" || name.find('@') != std::string_view::npos) {
    throw BadInput(fmt::format("a tunnel cannot be called '{}'", name));
  }
  if (std::any_of(tunnels_.begin(), tunnels_.end(), [&](auto& t) { return t.name == name; })) {
    throw BadInput(fmt::format("there is already a tunnel '{}'", name));
  }
  if (!(length_m > 0)) throw BadInput(fmt::format("length_m = {} is not positive", length_m));
  if (devices_at_m) check_devices(*devices_at_m, to.empty(), length_m, spacing_m_);
  const double steps = devices_at_m ? static_cast<double>(devices_at_m->size() + (to.empty() ? 0 : 1))
                                    : std::max(1.0, std::round(length_m / spacing_m_));
  if (steps + fixed_devices_ > kMaxFixedDevices || tunnels_.size() >= kMaxTunnels) {
    throw BadInput(
        fmt::format("a layout may have {} devices and {} tunnels at most", kMaxFixedDevices, kMaxTunnels));
  }
  Tunnel tunnel{.name = std::string(name),
                .from = on_grid(from),
                .length_m = devices_at_m ? length_m : steps * spacing_m_,
                .given_m = length_m,
                .devices_at_m = std::move(devices_at_m).value_or(std::vector<double>())};
  moved_m_ = std::max(moved_m_, std::abs(tunnel.length_m - length_m));
  if (!to.empty()) tunnel.to = on_grid(to);
  tunnel.first_device = fixed_devices_;
  tunnel.devices = static_cast<DeviceNumber>(steps) - (tunnel.to ? 1 : 0);
  fixed_devices_ += tunnel.devices;

  const auto index = static_cast<std::uint32_t>(tunnels_.size());
  tunnels_.push_back(tunnel);
  stops_.emplace_back();
  const auto join = [&](double metres, Place other) {
    const std::uint32_t junction = junction_at(other);
    if (other.tunnel == index) return;  // The first tunnel's mouth is the portal itself.
    stops_[index].push_back({metres, junction});
    junctions_[junction].push_back({index, metres});
  };
  join(0, tunnel.from);
  if (tunnel.to) join(tunnel.length_m, *tunnel.to);
}

Place Layout::place_of(DeviceNumber fixed_device) const {
  if (fixed_device == 0) return {};
  const auto tunnel = std::partition_point(tunnels_.begin(), tunnels_.end(), [&](const Tunnel& t) {
    return t.first_device + t.devices <= fixed_device;
  });
  ensure(tunnel != tunnels_.end(), "a fixed device is in the layout");
  return {static_cast<std::uint32_t>(tunnel - tunnels_.begin()),
          metres_of(*tunnel, fixed_device - tunnel->first_device + 1, spacing_m_)};
}

Place Layout::blockage_at(Place place) {
  const bool mouth = place.metres < kJustBefore && place.tunnel != 0;
  return {place.tunnel, mouth ? kJustBefore : place.metres - kJustBefore};
}

/// Dijkstra's search over junctions.
class Layout::Walk {
 public:
  Walk(const Layout& layout, double radius_m, std::span<const Place> blockages)
      : layout_(layout), radius_m_(radius_m), blockages_(blockages) {}

  Reach from(Place start) {
    const std::vector<Stop>& stops = layout_.stops_[start.tunnel];
    const auto here =
        std::find_if(stops.begin(), stops.end(), [&](Stop s) { return s.metres == start.metres; });
    if (here != stops.end()) {
      open_.emplace(0, here->junction, -1);
    } else {
      both_ways(start, 0, -1);
    }
    while (!open_.empty()) {
      const auto [distance, junction, previous] = open_.top();
      open_.pop();
      if (!visited_.insert(junction).second) continue;
      for (const Place name : layout_.junctions_[junction]) both_ways(name, distance, previous);
    }
    return std::move(reach_);
  }

 private:
  void both_ways(Place start, double distance, std::int32_t previous) {
    const std::vector<Stop>& stops = layout_.stops_[start.tunnel];
    const auto behind =
        std::partition_point(stops.begin(), stops.end(), [&](Stop s) { return s.metres < start.metres; });
    const auto ahead =
        std::partition_point(behind, stops.end(), [&](Stop s) { return s.metres <= start.metres; });
    const double length = layout_.tunnels_[start.tunnel].length_m;
    Stretch stretch{start.tunnel, start.metres, length, distance, previous};
    if (behind != stops.begin()) walk(stretch, &*std::prev(behind));
    if (start.metres < length) walk(stretch, ahead == stops.end() ? nullptr : &*ahead);
  }

  /// Walks to the next junction, or to the dead end if there is none.
  void walk(Stretch stretch, const Stop* next) {
    if (next != nullptr) stretch.to_m = next->metres;
    const double sign = stretch.to_m > stretch.from_m ? 1 : -1;
    const double whole = std::abs(stretch.to_m - stretch.from_m);
    double length = std::min(whole, radius_m_ + kRounding - stretch.distance_m);
    for (const Place blockage : blockages_) {
      const double off = sign * (blockage.metres - stretch.from_m);
      if (blockage.tunnel == stretch.tunnel && off > 0)
        length = std::min(length, off - std::min(off, kJustBefore / 4));
    }
    if (length < whole) {
      stretch.to_m = stretch.from_m + sign * length;
    } else if (next != nullptr) {
      open_.emplace(stretch.distance_m + whole, next->junction, static_cast<std::int32_t>(reach_.size()));
    }
    reach_.push_back(stretch);
  }

  using Step = std::tuple<double, std::uint32_t, std::int32_t>;
  const Layout& layout_;
  double radius_m_;
  std::span<const Place> blockages_;
  Reach reach_;
  std::unordered_set<std::uint32_t> visited_;
  std::priority_queue<Step, std::vector<Step>, std::greater<>> open_;
};

Reach Layout::reach(Place from, double radius_m, std::span<const Place> blockages) const {
  return Walk(*this, radius_m, blockages).from(from);
}

std::vector<Nearby> Layout::devices_in(const Reach& reach) const {
  std::vector<Nearby> found;
  for (const Stretch& stretch : reach) {
    const Tunnel& tunnel = tunnels_[stretch.tunnel];
    const auto [first, last] = steps_between(tunnel, std::min(stretch.from_m, stretch.to_m) - kRounding,
                                             std::max(stretch.from_m, stretch.to_m) + kRounding, spacing_m_);
    for (DeviceNumber step = first; step <= last; ++step) {
      if (step == 0 && stretch.tunnel != 0) continue;  // That device belongs to another tunnel.
      found.push_back({tunnel.first_device + step - 1,
                       stretch.distance_m + std::abs(metres_of(tunnel, step, spacing_m_) - stretch.from_m)});
    }
  }
  std::sort(found.begin(), found.end(), [](const Nearby& a, const Nearby& b) {
    return std::tie(a.device, a.distance_m) < std::tie(b.device, b.distance_m);
  });
  found.erase(std::unique(found.begin(), found.end(), [](auto& a, auto& b) { return a.device == b.device; }),
              found.end());
  return found;
}

}  // namespace meshtime::lab
