// The parts of a device's health that need a memory: its neighbours in turn, those that it has lost, and how
// long its records have waited.
#pragma once

#include <functional>
#include <span>

#include "common/base/neighbour_report.h"
#include "device/health/health.h"

namespace meshtime {

class HealthReporter {
 public:
  static constexpr std::size_t kMaxNeighbours = 16;
  static constexpr std::size_t kMaxMarks = 16;

  explicit HealthReporter(
      BootId boot, std::function<bool(DeviceId)> is_vehicle = [](DeviceId) { return false; })
      : boot_(static_cast<std::uint8_t>(boot)), is_vehicle_(std::move(is_vehicle)) {}

  /// Call for each report. `archived` counts the device's own entries that an archive holds, so with the
  /// backlog it makes all of them. `now` is on any clock that does not go back.
  void complete(Health& health, std::uint64_t archived, std::span<const NeighbourReport> neighbours,
                Nanos now);

 private:
  /// By `at`, the device had this many entries.
  struct Mark {
    Nanos at = 0;
    std::uint64_t entries = 0;
  };

  void follow(std::span<const NeighbourReport> neighbours);

  std::uint8_t boot_;
  std::function<bool(DeviceId)> is_vehicle_;
  std::vector<DeviceId> heard_;  ///< Those that are next to be named come first.
  std::vector<DeviceId> lost_;   ///< The latest first.
  std::vector<Mark> marks_;      ///< Those that the archives have not caught up with, oldest first.
};

}  // namespace meshtime
