#include "device/timekeeper/early_links.h"

#include <algorithm>
#include <utility>

namespace meshtime {
namespace {

bool has_link_to(const Trail& trail, const Member& start) {
  return std::ranges::count(trail.links, start, &TrailLink::neighbour) > 0;
}

}  // namespace

std::optional<Bytes> EarlyLinks::note(Trail now) {
  if (now.group == 0 || now.links.size() < count_) return std::nullopt;
  count_ = std::min<std::size_t>(now.links.size(), 2);
  for (const TrailLink& link : kept_.links) {
    if (has_link_to(now, link.neighbour) || link.when.latest < now.answer.counter.ns - kTrailGap) continue;
    // A trail has one link to each device. The next will have that to its new start.
    std::erase_if(now.links,
                  [&](const TrailLink& each) { return each.neighbour.device == link.neighbour.device; });
    now.links.push_back(link);
  }
  kept_ = std::move(now);
  return encode_trail(kept_);
}

std::optional<Bytes> EarlyLinks::end_with(const Trail& first) {
  const Trail kept = std::exchange(*this, {}).kept_;
  const auto is_in_first = [&](const TrailLink& link) { return has_link_to(first, link.neighbour); };
  return std::ranges::all_of(kept.links, is_in_first) ? std::nullopt : std::optional(encode_trail(kept));
}

}  // namespace meshtime
