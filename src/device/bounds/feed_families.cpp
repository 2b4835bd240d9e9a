#include "device/bounds/feed_families.h"

#include <algorithm>

namespace meshtime {

std::vector<std::uint8_t> feed_families(std::span<const FeedSource> feeds) {
  std::vector<std::uint8_t> families(feeds.size());
  for (std::size_t one = 0; one < feeds.size(); ++one) {
    families[one] = static_cast<std::uint8_t>(one);
    for (std::size_t earlier = 0; earlier < one; ++earlier) {
      const std::uint8_t family = families[earlier];
      if (feeds[one].meets(feeds[earlier]))
        std::ranges::replace(std::span(families).first(one), family, families[one]);
    }
  }
  return families;
}

}  // namespace meshtime
