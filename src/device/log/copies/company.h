// Remembers, for each fixed neighbour, who may hold its entries. It tells one that has lost its disk.
#pragma once

#include "device/log/context.h"
#include "device/log/exchange/messages.h"
#include "device/log/store/owner.h"
#include "device/net/surroundings.h"

namespace meshtime {

/// Those are the devices that the neighbour has said that it hears, and the vehicles that have said that they
/// hold some. One is forgotten only once the neighbour has had ten minutes in which to replace it.
class Company {
 public:
  /// The one that has been silent longest makes room.
  static constexpr std::size_t kMaxNeighbours = 64;

  Company(const Context& context, net::Surroundings& surroundings)
      : context_(context), surroundings_(surroundings) {}

  /// About once a second.
  void look();
  /// Through a restart, which may well be everybody's.
  [[nodiscard]] KnownNeighbour to_save(DeviceId neighbour) const;
  /// Adds the neighbours that these leave out.
  void add_the_gone(std::vector<KnownNeighbour>& saved) const;
  /// Adds what one list cannot hold of each company, as if of a neighbour that is gone.
  void add_the_rest(std::vector<KnownNeighbour>& saved) const;
  void recall(const KnownNeighbour& saved);
  /// Adds what is known here, which outlasts any silence of the neighbour's.
  void tell(DeviceId neighbour, Acquaintance& acquaintance);

 private:
  struct Sighting {
    DeviceId device = 0;
    Nanos at = 0;  ///< By `sound_for`.
  };
  struct Neighbour {
    Uptime met;
    Uptime heard;
    std::vector<DeviceId> hears;   ///< By its latest list.
    std::vector<Sighting> former;  ///< Those that have left its list, and vehicles. The latest is last.
    Nanos sound_for = 0;           ///< How long it has been heard, and has not said that it may lack entries.
    Uptime lacking_until;
  };

  void note(Neighbour& neighbour, DeviceId former) const;
  [[nodiscard]] std::vector<DeviceId> company_of(DeviceId neighbour) const;

  const Context& context_;
  net::Surroundings& surroundings_;
  std::map<DeviceId, Neighbour> neighbours_;
  Uptime looked_at_;
};

}  // namespace meshtime
