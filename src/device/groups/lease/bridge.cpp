#include "device/groups/lease/bridge.h"

namespace meshtime {
namespace {

// Long enough for a good rate, and short enough to last until the far end of a mine has its own.
constexpr Nanos kUsuallyAgo = 20 * kSecond;
constexpr Nanos kFurtherBack = 8 * kSecond;
// Neither end rests on frames older than this, so the bounds expire before a fault in either is forgiven.
constexpr Nanos kOldestFrame = 4 * kSecond;

/// This device's counter when the parent's time was that long before the birth.
std::optional<Interval<Counter>> counter_then(const Charter& charter, Nanos ago, const Past& past,
                                              Counter now) {
  if (past.history == nullptr || charter.parent == 0) return std::nullopt;
  const Footing& latest = past.history->latest().group;
  const auto time = latest ? latest.time(now) : std::nullopt;
  const MeshTime then = charter.born - ago;
  if (!time || then > time->earliest || time->middle() - then > kMemory) return std::nullopt;
  const Counter near = now - (time->middle() - then);
  // A survey is of an instant that has passed.
  const Grounds& grounds = past.history->at(near + kSecond);
  const Footing& parent = grounds.group.group() == charter.parent ? grounds.group : grounds.other;
  if (!parent || parent.group() != charter.parent) return std::nullopt;
  const auto instant = parent.instant_of(then, near);
  const bool fresh =
      instant && parent.bearing->since() >= std::max(past.since, instant->latest - kOldestFrame);
  return fresh && instant->width() < kSecond ? instant : std::nullopt;
}

}  // namespace

std::optional<Bridge> build_bridge(const Charter& charter, const Past& past, Counter now) {
  for (Nanos ago = kUsuallyAgo; ago + kFurtherBack < Bridge::kLongestAgo; ago += kFurtherBack) {
    if (const auto then = counter_then(charter, ago, past, now))
      return Bridge{ago,
                    {divide_down(then->earliest.ns, kMicrosecond) * kMicrosecond,
                     divide_up(then->latest.ns, kMicrosecond) * kMicrosecond}};
  }
  return std::nullopt;
}

Samples cross_bridges(const Datum& datum, const Past& past, Counter now) {
  Samples samples;
  for (std::size_t m = 0; m < datum.size(); ++m) {
    const auto& line = datum.lines[m];
    const auto bridge = line ? line->bridge : std::nullopt;
    const auto then = bridge ? counter_then(datum.charter, bridge->ago, past, now) : std::nullopt;
    if (!bridge || !then) continue;
    const Nanos doubt = then->half_width() + 1;
    const Interval<Nanos> ruler = bridge->counter.widened(doubt + drift(doubt, 2 * kTimelinePpb));
    if (RulerClaim::fits(ruler)) samples[m] = {then->middle().ns, ruler, kOldestFrame + 2 * doubt};
  }
  return samples;
}

}  // namespace meshtime
