// Feeds whose sources meet, directly or through those of others, are of one family, and count once.
#pragma once

#include <span>
#include <vector>

#include "device/bounds/feed_source.h"

namespace meshtime {

/// For each of at most 256 feeds, the place of one that stands for its family.
std::vector<std::uint8_t> feed_families(std::span<const FeedSource> feeds);

}  // namespace meshtime
