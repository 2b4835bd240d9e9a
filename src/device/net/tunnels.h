// The order of the devices along the tunnels, worked out from the roster's surveyed links.
#pragma once

#include <map>

#include "device/roster/roster.h"

namespace meshtime::net {

/// A link may pass over several devices, so hops measure a distance only roughly. Two devices are adjacent if
/// no third is nearer to both, and the nearer two are, the more neighbours they share. It keeps all that it
/// has worked out, so make one for each question.
class Tunnels {
 public:
  static constexpr std::size_t kMaxStops = 384;

  struct Stop {
    DeviceId device = 0;
    std::uint16_t distance = 0;  ///< In devices.
    std::uint16_t after = 0;     ///< The place in the walk of the stop before it.
  };
  /// Two adjacent devices that nothing passes between.
  using Gap = std::pair<DeviceId, DeviceId>;

  explicit Tunnels(const Roster& roster) : roster_(roster) {}

  /// The devices that lie at most so far from `start`, the nearest first.
  std::vector<Stop> walk(DeviceId start, std::size_t furthest, std::span<const Gap> gaps = {});
  /// By how many devices the distances of the walks so far may be wrong. It is 0 in one plain tunnel.
  [[nodiscard]] std::size_t doubt() const;

 private:
  const std::vector<DeviceId>& adjacent(DeviceId device);

  const Roster& roster_;
  std::map<DeviceId, std::vector<DeviceId>> adjacent_;
  std::vector<std::size_t> links_;  ///< How many each of those has, in rising order.
};

}  // namespace meshtime::net
