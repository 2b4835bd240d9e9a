// Why devices are not reporting, from what their neighbours say.
#pragma once

#include <set>

#include "device/health/health.h"

namespace meshtime::monitor {

/// By then each device has named as many of its neighbours as a gateway keeps.
inline constexpr Nanos kNeighboursNamed = 5 * kHealthPeriod;

/// Devices that are overdue for one reason.
struct Silence {
  enum class Cause : std::uint8_t {
    gone,      ///< One device that is dead, or a stretch that is cut off.
    late,      ///< Their neighbours report, and have lost none of them.
    unseen,    ///< They may be reporting to a gateway that is out of touch.
    starting,  ///< This gateway has not listened for long enough.
    enrolled,  ///< They have only just been. `explain_silence` does not know that.
  };

  Cause cause = Cause::gone;
  std::vector<DeviceId> devices;
  std::set<DeviceId> witnesses;  ///< Devices that still report, and have lost one of these.
};

/// After this, neighbours' word no longer excuses a device.
inline constexpr Nanos kLongestLate = 600 * kSecond;

/// Puts each of `expected` that has no fresh report in one silence. `out_of_touch` are gateways.
std::vector<Silence> explain_silence(const MineReport& report, const Roster& roster,
                                     const std::set<DeviceId>& expected,
                                     const std::set<DeviceId>& out_of_touch);

/// Reports that another gateway than this passes on, though more neighbours than may lie have told yet others
/// that they have lost the device, and none that it is heard. A fall between two gateways looks just so.
/// Once nobody is said to hear such a device, those behind it that report to the same gateway count too.
std::vector<const HeardDevice*> contested_reports(const MineReport& report, const Roster& roster,
                                                  DeviceId gateway);
/// The devices of those that no neighbour at all is said to hear, if somebody has lost them or they lie
/// beside one of these.
std::set<DeviceId> disputed_reports(const MineReport& report, const Roster& roster, DeviceId gateway);

}  // namespace meshtime::monitor
