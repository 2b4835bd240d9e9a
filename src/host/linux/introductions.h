// Makes a gateway's new key known to others that the radio cannot tell, as beyond a fall. No I/O.
#pragma once

#include <deque>
#include <functional>

#include "device/roster/roster.h"
#include "host/linux/cable_book.h"

namespace meshtime {

/// They cannot check its messages until they have the roster's updates up to that key, and those prove
/// themselves. The device is given none that changes the voters, whom the far side of a fall may not hear.
/// From such a one on, they are only kept here, for the keys that they name. So are those of another
/// branch of the roster.
class Introductions {
 public:
  /// Gives the device one update, and returns the roster that it then has.
  using Install = std::function<const Roster&(ByteView update)>;

  /// What to send with a greeting to that address. Empty if every roster knows this gateway.
  Bytes offer(const Address& to, const Roster& roster, DeviceId self);
  /// Takes untrusted bytes, and returns the reply, which may be empty. Absent if they are of another kind.
  [[nodiscard]] std::optional<Bytes> take(const Address& from, ByteView bytes, const Roster& roster,
                                          const Install& install);
  /// The gateways that those name, and `roster` does not know. One that they revoke has a key of zeros, which
  /// is no key.
  [[nodiscard]] std::vector<std::pair<DeviceId, PublicKey>> guests(const Roster& roster) const;

 private:
  [[nodiscard]] const Roster& newest(const Roster& roster) const;
  /// These two return the version after which to ask for the next update. Absent if that is no use.
  std::optional<std::uint32_t> follow(ByteView bytes, const Roster& roster, const Install& install);
  std::optional<std::uint32_t> follow_branch(ByteView bytes, std::uint32_t version, const Digest& previous,
                                             const Roster& roster);

  RosterPtr ahead_;
  std::vector<RosterPtr> branches_;
  Digest head_{};
  std::uint32_t needed_ = 0;     ///< From this version on, it is a gateway with its newest key.
  std::deque<Address> offered_;  ///< Only these are sent updates.
};

}  // namespace meshtime
