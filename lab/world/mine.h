// Who can hear whom, and when: the layout with its collapses and its vehicles.
#pragma once

#include <span>
#include <vector>

#include "lab/world/scenario.h"

namespace meshtime::lab {

/// One direction of a radio link.
struct Link {
  DeviceNumber to = 0;
  Nanos flight = 0;  ///< At least 1.
  Nanos bias = 0;    ///< Every fixed extra delay: tolerance, outward bias and a bad link's.
  double distance_m = 0;
  bool far = false;  ///< Out of range: its frames only spoil others.
};

/// A vehicle's even movement along one tunnel.
struct Leg {
  Nanos from = 0;
  Nanos to = 0;
  Place start;
  double end_m = 0;
};

/// Holds no table of links, so every process can afford its own. Const calls are safe to share between
/// threads. The scenario must outlive it.
class Mine {
 public:
  /// Knows the scenario's cuts from the start, as they choose no devices.
  explicit Mine(const Scenario& scenario);

  /// Replaces the cuts by those among `events`, for a live mine. The past must be left as it was.
  void set_cuts(std::span<const Event> events);
  /// Plans the vehicles' routes. Call it before asking about any instant up to `until`; cheap when repeated.
  void plan(Nanos until);
  /// The same for one device, if it is a vehicle. `set_cuts` undoes it.
  void plan_for(DeviceNumber device, Nanos until);

  [[nodiscard]] const Scenario& scenario() const { return *scenario_; }
  [[nodiscard]] Place place_of(DeviceNumber device, Nanos at) const;
  [[nodiscard]] std::vector<Place> blockages(Nanos at) const;
  /// The first instant after `at` at which a cut starts or ends, or `kForever`.
  [[nodiscard]] Nanos next_cut_change(Nanos at) const;

  /// The links to everyone who hears a frame that the device starts to send at `at`, by number.
  [[nodiscard]] std::vector<Link> links_from(DeviceNumber device, Nanos at) const;
  /// The same, of the fixed devices and the vehicles listed.
  [[nodiscard]] std::vector<Link> links_from(DeviceNumber device, Nanos at,
                                             std::span<const DeviceNumber> vehicles) const;
  /// As `links_from`, with the far links too.
  [[nodiscard]] std::vector<Link> signals_from(DeviceNumber device, Nanos at) const;
  [[nodiscard]] std::vector<Link> signals_from(DeviceNumber device, Nanos at,
                                               std::span<const DeviceNumber> vehicles) const;
  /// Adds the links of `signals_from` to those vehicles, given the device's reach of interference at `at`.
  void add_signals(DeviceNumber device, const Reach& reach, Nanos at, std::span<const DeviceNumber> vehicles,
                   std::vector<Link>& links) const;
  /// The link to a device that is in range. `outward` if it is the further from the portal.
  [[nodiscard]] Link link(DeviceNumber from, const Nearby& to, bool outward) const;
  /// The vehicles in reach at `at`.
  [[nodiscard]] std::vector<Nearby> vehicles_in(const Reach& reach, Nanos at) const;
  /// The fixed devices in range of a fixed device while nothing is cut, itself included.
  [[nodiscard]] std::vector<Nearby> neighbourhood(DeviceNumber fixed_device) const;
  /// The shortest way from the portal while nothing is cut.
  [[nodiscard]] double depth_m(Place place) const;

 private:
  [[nodiscard]] Link link_at(DeviceNumber from, const Nearby& to, Nanos at) const;
  void plan_trip(DeviceNumber vehicle);
  [[nodiscard]] std::vector<Link> links_within(double radius_m, DeviceNumber device, Nanos at,
                                               std::span<const DeviceNumber> vehicles) const;

  const Scenario* scenario_;
  std::vector<Event> cuts_;
  std::vector<DeviceNumber> vehicles_;
  std::vector<Reach> from_portal_;  ///< For each tunnel, its stretches on the way from the portal.
  std::vector<std::vector<Leg>> routes_;
  Nanos planned_ = -1;
};

}  // namespace meshtime::lab
