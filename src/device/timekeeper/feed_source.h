// Where an anchor's feed has its time from. Feeds with one source count once.
#pragma once

#include <cstdint>

namespace meshtime {

/// Each name is 0 where there is none that another feed could share.
struct FeedSource {
  std::uint32_t server = 0;
  std::uint32_t upstream = 0;  ///< The server that that one follows.

  [[nodiscard]] constexpr bool has(std::uint32_t name) const {
    return name != 0 && (name == server || name == upstream);
  }
  [[nodiscard]] constexpr bool meets(FeedSource other) const {
    return has(other.server) || has(other.upstream);
  }
};

}  // namespace meshtime
