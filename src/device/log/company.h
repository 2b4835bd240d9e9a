// Remembers, for each fixed neighbour, who may hold its entries. It tells one that has lost its disk.
#pragma once

#include "device/log/context.h"
#include "device/log/messages.h"
#include "device/net/surroundings.h"

namespace meshtime {

/// Those are the devices that the neighbour has said that it hears, and the vehicles that were near while it
/// could not be heard itself. Only then would it have needed them.
class Company {
 public:
  /// The one that has been silent longest makes room.
  static constexpr std::size_t kMaxNeighbours = 64;

  Company(const Context& context, const net::Surroundings& surroundings)
      : context_(context), surroundings_(surroundings) {}

  /// About once a second.
  void look();
  /// Adds what is known here, which outlasts any silence of the neighbour's.
  void tell(DeviceId neighbour, Acquaintance& acquaintance) const;
  [[nodiscard]] bool is_silent_since(Uptime heard) const;

 private:
  struct Sighting {
    DeviceId device = 0;
    Uptime at;
  };
  struct Neighbour {
    Uptime met;
    Uptime heard;
    std::vector<DeviceId> hears;   ///< By its latest list.
    std::vector<Sighting> former;  ///< Those that have left its list, and vehicles. The latest is last.
  };

  void note(Neighbour& neighbour, DeviceId former) const;

  const Context& context_;
  const net::Surroundings& surroundings_;
  std::map<DeviceId, Neighbour> neighbours_;
};

}  // namespace meshtime
