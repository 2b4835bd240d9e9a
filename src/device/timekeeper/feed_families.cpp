#include "device/timekeeper/feed_families.h"

#include <cstdlib>

#include "device/bounds/windows.h"

namespace meshtime {
namespace {

constexpr Nanos kKeptFor = 600 * kSecond;
constexpr std::size_t kMostNamed = 32;

}  // namespace

FeedSource feed_of(const Neighbour& neighbour) {
  Reader in(neighbour.beacon.extra(BeaconExtra::feed_source));
  return {in.word<std::uint32_t>(), in.word<std::uint32_t>()};
}

void FeedFamilies::note(DeviceId anchor, FeedSource source, bool flagged, Counter now) {
  if (source.server == 0) return;
  auto own = std::ranges::find(named_, anchor, &Named::anchor);
  if (own == named_.end()) {
    own = named_.size() < kMostNamed ? named_.emplace(own)
                                     : std::ranges::min_element(named_, {}, &Named::heard);
    *own = {anchor, now};
  }
  own->heard = now;
  own->flagged = flagged;
  own->sources[0] = source;
  if (std::abs(now - own->met) > kKeptFor || own->sources[1].server != source.server) own->sources[1] = {};
  for (Named& other : named_) {
    if (other.anchor == anchor || !source.meets(other.sources[0])) continue;
    for (Named* each : {&other, &*own}) {
      each->sources[1] = each->sources[0];
      each->met = now;
    }
  }
  join();
}

// A flagged anchor would name the sources of two sound feeds, and make them one. So it only joins.
void FeedFamilies::join() {
  shared_ = false;
  for (Named& each : named_) each.family = each.sources[0].server;
  for (const Named& one : named_) {
    for (const Named& other : named_) {
      if (&one == &other ||
          !(one.sources[0].meets(other.sources[0]) || one.sources[1].meets(other.sources[1])))
        continue;
      shared_ = shared_ || std::abs(one.heard - other.heard) < kOneFaultWindow;
      const std::uint32_t ended = other.family;
      if (ended == family(self_) || (one.flagged && !other.flagged)) continue;
      for (Named& each : named_) {
        if (each.family == ended && (each.flagged || !other.flagged)) each.family = one.family;
      }
    }
  }
}

std::uint32_t FeedFamilies::family(DeviceId anchor) const {
  const auto found = std::ranges::find(named_, anchor, &Named::anchor);
  return found != named_.end() ? found->family : 0;
}

std::uint32_t FeedFamilies::family(const Neighbour& neighbour) const {
  return feed_of(neighbour).server != 0 ? family(neighbour.claim().device) : 0;
}

bool FeedFamilies::is_new(DeviceId anchor, Counter now) const {
  const auto found = std::ranges::find(named_, anchor, &Named::anchor);
  return found != named_.end() && found->sources[0].upstream != 0 && std::abs(now - found->since) < meeting_;
}

}  // namespace meshtime
