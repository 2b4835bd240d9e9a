// The anchors' feeds of true time.
#pragma once

#include <optional>
#include <vector>

#include "lab/world/scenario.h"

namespace meshtime::lab {

/// The devices that have a feed, by number.
std::vector<DeviceNumber> anchor_devices(const Scenario& scenario);

/// What a pulse says: that true time is now within `error` of `time`.
struct FeedReading {
  TrueTime time;
  Nanos error = 0;
};

/// The feed of one of the `anchor_devices`. The scenario must outlive it.
class Feed {
 public:
  Feed(const Scenario& scenario, DeviceNumber device) : scenario_(&scenario), device_(device) {}

  /// Takes an event that chose this device; all but `anchor_down` and `anchor_lie` are ignored.
  void apply(const Event& event);
  /// The first instant after `at` at which a pulse is due.
  [[nodiscard]] static Nanos next_pulse(Nanos at) { return (at / kSecond + 1) * kSecond; }
  /// Absent while the feed is down.
  [[nodiscard]] std::optional<FeedReading> pulse(Nanos at) const;

 private:
  const Scenario* scenario_;
  DeviceNumber device_;
  std::vector<Event> events_;
};

}  // namespace meshtime::lab
