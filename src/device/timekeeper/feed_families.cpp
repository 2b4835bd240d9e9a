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
  const std::uint8_t poll_s = in.byte();
  FeedSource source{in.word<std::uint32_t>(), in.word<std::uint32_t>(), in.word<std::uint32_t>(), {}, poll_s};
  for (std::uint32_t& alias : source.aliases) alias = in.word<std::uint32_t>();
  note(anchor.claim().device, source, now);
}

std::optional<BeaconExtra> FeedFamilies::extra() const {
  const auto own = std::ranges::find(named_, self_, &Named::anchor);
  if (own == named_.end()) return std::nullopt;
  std::vector names{own->source.server, own->source.upstream, own->source.receiver};
  names.insert(names.end(), own->source.aliases.begin(), own->source.aliases.end());
  while (names.back() == 0) names.pop_back();
  Writer out;
  out.byte(own->source.poll_s);
  for (const std::uint32_t name : names) out.word(name);
  return BeaconExtra{BeaconExtra::feed_source, out.take()};
}

void FeedFamilies::note(DeviceId anchor, const FeedSource& source, Counter now) {
  if (source.server == 0) return;
  auto own = std::ranges::find(named_, anchor, &Named::anchor);
  if (own == named_.end()) {
    const auto last_heard = [&](const Named& each) {
      return each.anchor == self_ ? Counter::never() : each.heard;
    };
    own = named_.size() < kMostNamed ? named_.emplace(own) : std::ranges::min_element(named_, {}, last_heard);
  }
  if (own->anchor != anchor || own->source.server != source.server ||
      own->source.receiver != source.receiver) {
    std::erase_if(met_, [&](const Met& met) {
      return own->source.server != 0 &&
             (met.anchors.first == own->anchor || met.anchors.second == own->anchor);
    });
    *own = {anchor, now};
  }
  own->heard = now;
  own->source = source;
  for (const Named& other : named_) {
    if (other.anchor == anchor || !source.meets(other.source)) continue;
    const std::pair<DeviceId, DeviceId> anchors = std::minmax(anchor, other.anchor);
    const auto met = std::ranges::find(met_, anchors, &Met::anchors);
    *(met != met_.end() ? met : met_.emplace(met)) = {anchors, now};
  }
  std::erase_if(met_, [&](const Met& met) { return std::abs(now - met.at) > kKeptFor; });
  give_bits(now);
}

// Fingerprints compare only at the instants at which both anchors ask. The quicker one's is soon replaced,
// and may have been missed.
bool FeedFamilies::may_yet_meet(const Named& one, const Named& other, Counter now) const {
  const auto [quicker, slower] = std::minmax(one.source.poll_s, other.source.poll_s);
  const Nanos polls = quicker == slower ? 1 : 2;
  return quicker > 0 && slower > 1 &&
         std::abs(now - std::max(one.since, other.since)) < polls * slower * kSecond + meeting_;
}

// Each pair has a bit of its own, so a liar that names the sources of two sound feeds does not make them one.
// Bits that run out are given again, which can only join more.
void FeedFamilies::give_bits(Counter now) {
  unsigned given = 0;
  const auto next_bit = [&] { return kOwn << (1 + given++ % 31); };
  for (Named& each : named_) each.family = each.anchor == self_ ? kOwn : 0;
  const auto join = [&](Named& one, Named& other) {
    const std::uint32_t bit = one.anchor == self_ || other.anchor == self_ ? kOwn : next_bit();
    one.family |= bit;
    other.family |= bit;
  };
  shared_ = false;
  for (const Met& met : met_) {
    Named& one = *std::ranges::find(named_, met.anchors.first, &Named::anchor);
    Named& other = *std::ranges::find(named_, met.anchors.second, &Named::anchor);
    shared_ = shared_ || std::abs(now - std::min(one.heard, other.heard)) < kOneFaultWindow;
    join(one, other);
  }
  for (Named& one : named_) {
    for (Named& other : named_) {
      if (one.anchor < other.anchor && may_yet_meet(one, other, now)) join(one, other);
    }
  }
  for (Named& each : named_) {
    if (each.family == 0) each.family = next_bit();
  }
}

std::uint32_t FeedFamilies::family(DeviceId anchor) const {
  const auto found = std::ranges::find(named_, anchor, &Named::anchor);
  return found != named_.end() ? found->family : 0;
}

std::uint32_t FeedFamilies::family(const Neighbour& neighbour) const {
  return neighbour.beacon.extra(BeaconExtra::feed_source).empty() ? 0 : family(neighbour.claim().device);
}

bool FeedFamilies::is_new(DeviceId anchor, Counter now) const {
  const auto found = std::ranges::find(named_, anchor, &Named::anchor);
  return found != named_.end() && found->source.upstream != 0 && std::abs(now - found->since) < meeting_;
}

}  // namespace meshtime
