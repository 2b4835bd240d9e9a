#include "inquiry/vigils.h"

#include <algorithm>

#include "common/base/wide.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {

bool Vigil::spans(const When& moment, Nanos after) const {
  return std::ranges::any_of(moment, [&](const When::value_type& each) {
    const auto& [scale, bounds] = each;
    return first.contains(scale) && last.contains(scale) && first.at(scale).latest <= bounds.earliest &&
           bounds.latest + after <= last.at(scale).earliest;
  });
}

void JournalVigils::take(const Entry& entry) {
  if (std::exchange(next_, entry.seq + 1) != entry.seq) finish();
  for (const Trail& trail : trails_in(entry)) {
    // A watcher that skips a trail may have been paused.
    if (Wide{trail.answer.counter.ns} - last_.counter.ns > 2 * kTrailGap) finish();
    keep_only(trail.links);
    for (const TrailLink& link : trail.links) {
      if (link.neighbour.device != entry.log.device &&
          std::ranges::count(open_, link.neighbour, &Vigil::watched) == 0)
        open_.push_back({entry.log.device, link.neighbour});
    }
    // A watcher may gain a scale after the link has formed.
    const When now = when_of(trail.answer);
    for (Vigil& vigil : open_) vigil.first.insert(now.begin(), now.end());
    last_ = trail.answer;
  }
}

void JournalVigils::keep_only(const std::vector<TrailLink>& links) {
  const auto ended = std::partition(open_.begin(), open_.end(), [&](const Vigil& vigil) {
    return std::ranges::count(links, vigil.watched, &TrailLink::neighbour) > 0;
  });
  for (auto vigil = ended; vigil != open_.end(); ++vigil)
    found_.emplace_back(std::move(*vigil)).last = when_of(last_);
  open_.erase(ended, open_.end());
}

}  // namespace meshtime::inquiry
