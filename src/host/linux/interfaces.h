// What the kernel says of the host's network interfaces.
#pragma once

#include <cstdint>

#include "host/os/descriptor.h"

namespace meshtime {

class Interfaces {
 public:
  Interfaces();

  /// True only if a packet for this interface is known to leave once, through its own driver: it is a card or
  /// a veth, and no queue or traffic filter on it can copy packets.
  [[nodiscard]] static bool is_plain(int index);
  /// True if any interface, queue or filter may have changed since `take_changes`.
  [[nodiscard]] bool may_have_changed() const;
  bool take_changes();

 private:
  Descriptor notices_;
};

/// How many packets reverse-path filtering has dropped on this host; 0 if the kernel does not say.
std::uint64_t reverse_path_drops();

}  // namespace meshtime
