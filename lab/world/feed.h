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

/// The feed of one of the `anchor_devices`.
class Feed {
 public:
  Feed(double error_us, std::uint64_t seed, DeviceNumber device)
      : error_us_(error_us), seed_(seed), device_(device) {}
  Feed(const Scenario& scenario, DeviceNumber device)
      : Feed(scenario.anchor.value_or(AnchorSettings{}).error_us, scenario.seed, device) {}

  /// Takes an event that chose this device; all but `anchor_down` and `anchor_lie` are ignored.
  void apply(const Happening& event);
  /// The first instant after `at` at which a pulse is due.
  [[nodiscard]] static Nanos next_pulse(Nanos at) { return (at / kSecond + 1) * kSecond; }
  /// Absent while the feed is down.
  [[nodiscard]] std::optional<FeedReading> pulse(Nanos at) const;

 private:
  double error_us_;
  std::uint64_t seed_;
  DeviceNumber device_;
  std::vector<Happening> events_;
};

}  // namespace meshtime::lab
