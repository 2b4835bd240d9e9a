// What the kernel says of the host's network interfaces.
#pragma once

#include "host/os/descriptor.h"

namespace meshtime {

class Interfaces {
 public:
  Interfaces();

  /// True only if a packet for this interface is known to leave once, through its own driver: it is a card or
  /// a veth, and no queue or traffic filter on it can copy packets. Unless the card itself takes the
  /// timestamps, the driver must also be one that is known to take them before it hands a packet over.
  [[nodiscard]] static bool is_plain(int index, bool card_stamps = false);
  /// True only if no nftables rule or tcx program can copy a packet as this interface takes it. To see that
  /// takes CAP_NET_ADMIN, and no notice tells of a change.
  [[nodiscard]] static bool has_no_hooks(int index);
  /// True if any interface, queue or filter may have changed since `take_changes`.
  [[nodiscard]] bool may_have_changed() const;
  bool take_changes();

 private:
  Descriptor notices_;
};

}  // namespace meshtime
