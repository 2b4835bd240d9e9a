// A request whose relays each vouch that the tunnel is plain where they stand. See docs/formats-records.md.
#pragma once

#include "device/net/packet.h"
#include "device/net/surroundings.h"

namespace meshtime::net {

/// It travels in the later fields of a request that goes away, and comes back in the statement.
struct Walk {
  std::uint64_t question = 0;  ///< A random half, above the device that no relay may be or hear.
  std::uint64_t lengths = 0;   ///< Two bits for each hop, the last lowest: its devices, less one.
  std::uint64_t proof = 0;     ///< The relays' MACs, combined by exclusive or.

  /// Absent if the bytes are too few.
  static std::optional<Walk> read(ByteView bytes);
  [[nodiscard]] Bytes bytes() const;

  /// Adds this device's word for the hop that brought it. False if it cannot give that.
  bool vouch(const Path& behind, Surroundings& surroundings, Context& context);
  /// For its sender: how many devices long the way is, or 0 unless each device on it has vouched.
  [[nodiscard]] std::size_t proven_length(const Path& way, Context& context) const;
};

}  // namespace meshtime::net
