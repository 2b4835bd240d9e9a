// Chooses far holders by the survey, where the way that relays find by themselves is too short.
#pragma once

#include "device/net/context.h"
#include "device/net/routes.h"
#include "device/net/tunnels.h"

namespace meshtime {

/// The poles are two devices in reach that lie a fall apart, or else as far apart as any do. The survey knows
/// of no falls, so a route that ends early shows a gap, and the poles are then chosen again.
class Poles {
 public:
  /// How many devices apart they should lie.
  static constexpr std::size_t kDistance = 20;
  static constexpr std::size_t kMaxGaps = 16;

  struct Pole {
    DeviceId device = 0;
    int failures = 0;  ///< In a row.
  };
  /// Every device on the way, in order. See `net::Heading::follows_a_route`.
  struct Route {
    net::Path devices;
    std::uint8_t lane = 0;
  };

  explicit Poles(net::Context& context) : context_(context) {}

  /// Chooses poles, unless there are some. A way has ended at `held`, so that is preferred as one.
  void seek(DeviceId held);
  void forget();
  /// Any gap may have closed.
  void reopen();

  /// None if nothing in reach lies about a fall apart, one if this device is the other, and more
  /// than two if the survey leaves a doubt which lie furthest apart.
  [[nodiscard]] std::span<const Pole> all() const { return poles_; }
  /// Whether they probably lie a fall apart, and whether they surely do.
  [[nodiscard]] bool seem_enough() const { return !poles_.empty() && span_ >= kDistance; }
  [[nodiscard]] bool are_enough() const { return !poles_.empty() && span_ >= sure_span_; }
  /// Whether copies at these two, which may be one, are at all of the poles, and that is enough.
  [[nodiscard]] bool are(DeviceId one, DeviceId other) const;
  /// The devices between two, if the survey puts them within one fall.
  [[nodiscard]] std::optional<std::size_t> too_near(DeviceId one, DeviceId other) const;
  [[nodiscard]] std::size_t gaps() const { return gaps_.size(); }

  /// Absent if there is none now. The poles have then changed.
  std::optional<Route> route_to(DeviceId pole);
  /// A route through each gap in turn.
  std::optional<Route> probe();
  /// Where a route has ended, unless it failed.
  void learn(const Route& route, std::optional<DeviceId> pole, std::optional<DeviceId> end);

 private:
  struct Gap {
    DeviceId last = 0;
    net::Path beyond;
  };

  [[nodiscard]] bool moves() const { return context_.is_vehicle(context_.self()); }
  /// From this device, or a vehicle's latest neighbour, up to the gaps.
  [[nodiscard]] std::vector<net::Tunnels::Stop> in_reach(net::Tunnels& tunnels) const;
  /// Absent if the device is out of reach.
  [[nodiscard]] std::optional<net::Path> path_to(DeviceId device) const;
  [[nodiscard]] bool can_begin(const net::Path& path) const;
  void note_gap(const net::Path& path, DeviceId last);
  void choose();
  /// Where tunnels fork near their ends, another tip may be the furthest.
  void add_rivals(net::Tunnels& tunnels, const std::vector<net::Tunnels::Stop>& stops);

  net::Context& context_;
  std::vector<Pole> poles_;
  std::vector<Gap> gaps_;
  std::optional<DeviceId> held_;  ///< Set while poles are wanted.
  std::size_t span_ = 0;
  std::size_t sure_span_ = kDistance;
  bool is_roomy_ = false;  ///< One way from here could be long enough.
  std::uint32_t roster_version_ = 0;
  std::uint8_t lane_ = 0;
  // The last question to `too_near`, with the roster's version, and its answer.
  mutable std::tuple<DeviceId, DeviceId, std::uint32_t> asked_;
  mutable std::optional<std::size_t> answer_ = 0;
};

}  // namespace meshtime
