// Where a gateway sends for each other gateway. Its configuration lists addresses, but not whose they are.
#pragma once

#include <optional>
#include <vector>

#include "common/base/ids.h"
#include "host/os/host_clock.h"

namespace meshtime {

/// Knows an address by its place in that list. A datagram for a dark host waits seconds for ARP, in the same
/// buffer as all others. So a dark address gets only one now and then, which shows that this end is alive.
class CableBook {
 public:
  static constexpr Nanos kProbeGap = 1'500 * kMillisecond;
  /// A gateway that has been silent for this long may be dark, or have moved.
  static constexpr Nanos kAddressLasts = 10 * kSecond;

  explicit CableBook(std::size_t addresses) : addresses_(addresses) {}

  void on_datagram(std::size_t address, HostTime now) {
    addresses_.at(address).alive_until = now + kAddressLasts;
  }
  /// The datagram proved to be that gateway's.
  void on_gateway(std::size_t address, DeviceId gateway, HostTime now);
  /// Where to send a message now. At most `probes` of those are dark.
  std::vector<std::size_t> route(DeviceId gateway, std::size_t probes, HostTime now);

 private:
  struct Entry {
    DeviceId gateway = 0;
    HostTime known_until, alive_until, probe_from;
  };

  std::vector<Entry> addresses_;
  std::size_t next_probe_ = 0;
};

}  // namespace meshtime
