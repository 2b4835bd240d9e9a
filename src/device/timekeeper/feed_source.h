// Where an anchor's feed has its time from. Feeds with one source count once.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace meshtime {

/// Each name is 0 where there is none that another feed could share.
struct FeedSource {
  std::uint32_t server = 0;
  std::uint32_t upstream = 0;  ///< The server that that one follows, or its fingerprint if it has a receiver.
  std::uint32_t receiver = 0;  ///< As the anchor's settings name it.
  /// Addresses that a server on the anchor's own host may have too. Hosts can share such an address, as that
  /// of a bridge for containers, so it counts only where another anchor asks or follows it.
  std::array<std::uint32_t, 4> aliases{};
  /// If `upstream` is a fingerprint: it is taken whenever the server's time is a multiple of this power of
  /// two.
  std::uint8_t poll_s = 0;

  [[nodiscard]] constexpr bool has(std::uint32_t name) const {
    return name != 0 && (name == server || name == upstream || std::ranges::count(aliases, name) > 0);
  }
  /// A server whose receiver is not named may have any other's. Nothing that it says can show otherwise.
  [[nodiscard]] constexpr bool meets(const FeedSource& other) const {
    return has(other.server) || has(other.upstream) || other.has(server) || other.has(upstream) ||
           receiver == other.receiver || receiver == 0 || other.receiver == 0;
  }
};

}  // namespace meshtime
