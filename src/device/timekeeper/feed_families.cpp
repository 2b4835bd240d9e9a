#include "device/timekeeper/feed_families.h"

#include <cstdlib>

#include "device/bounds/windows.h"

namespace meshtime {
namespace {

constexpr Nanos kKeptFor = 600 * kSecond;
constexpr std::size_t kMostNamed = 32;

}  // namespace

void FeedFamilies::note(const Neighbour& anchor, Counter now) {
  Reader in(anchor.beacon.extra(BeaconExtra::feed_source));
  const FeedSource source{in.word<std::uint32_t>(), in.word<std::uint32_t>()};
  note(anchor.claim().device, source, anchor.flag.has_value(), now, in.word<std::uint32_t>());
}

void FeedFamilies::note(DeviceId anchor, FeedSource source, bool flagged, Counter now, std::uint32_t chain) {
  if (source.server == 0) return;
  auto own = std::ranges::find(named_, anchor, &Named::anchor);
  if (own == named_.end()) {
    own = named_.size() < kMostNamed ? named_.emplace(own)
                                     : std::ranges::min_element(named_, {}, &Named::heard);
    *own = {anchor, now};
  }
  own->heard = now;
  own->flagged = flagged;
  own->chain = chain;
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

void FeedFamilies::join() {
  shared_ = false;
  for (Named& each : named_) {
    each.family = each.sources[0].server;
    // A liar would name the sources of two sound feeds, and make them one. But an honest anchor is flagged
    // for its server's fault, and may be all that shows who shares that. So only a better word on that server
    // overrules it.
    for (const Named& other : named_) {
      if (other.sources[0].server == each.family && !other.flagged &&
          (each.flagged || other.heard - each.heard > kOneFaultWindow))
        each.sources = other.sources;
    }
  }
  for (const Named& one : named_) {
    for (const Named& other : named_) {
      if (&one == &other ||
          !(one.sources[0].meets(other.sources[0]) || one.sources[1].meets(other.sources[1]) ||
            (one.chain != 0 && one.chain == other.chain)))
        continue;
      shared_ = shared_ || std::abs(one.heard - other.heard) < kOneFaultWindow;
      const std::uint32_t ended = other.family;
      if (ended == family(self_)) continue;
      for (Named& each : named_) {
        if (each.family == ended) each.family = one.family;
      }
    }
  }
}

std::uint32_t FeedFamilies::family(DeviceId anchor) const {
  const auto found = std::ranges::find(named_, anchor, &Named::anchor);
  return found != named_.end() ? found->family : 0;
}

std::uint32_t FeedFamilies::family(const Neighbour& neighbour) const {
  return neighbour.beacon.extra(BeaconExtra::feed_source).empty() ? 0 : family(neighbour.claim().device);
}

std::uint32_t FeedFamilies::chain(FeedSource own) const {
  std::uint32_t least = own.server;
  bool indirect = false;
  for (const Named& each : named_) {
    if (each.family != own.server) continue;
    least = std::min(least, each.sources[0].server);
    indirect = indirect || !own.meets(each.sources[0]);
  }
  return indirect ? least : 0;
}

bool FeedFamilies::is_new(DeviceId anchor, Counter now) const {
  const auto found = std::ranges::find(named_, anchor, &Named::anchor);
  return found != named_.end() && found->sources[0].upstream != 0 && std::abs(now - found->since) < meeting_;
}

}  // namespace meshtime
