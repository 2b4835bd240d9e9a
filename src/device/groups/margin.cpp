#include "device/groups/margin.h"

namespace meshtime {
namespace {

constexpr std::int64_t kUsualFramesPerKs = 2'000;
constexpr Nanos kLargestMargin = Nanos{1} << 49U;

/// How far the later time may be below the reach of the earlier one, and how far above it.
std::array<Nanos, 2> shortfall(const Band& earlier, const Band& later, Counter at, const Ratings& ratings) {
  // Once the lease has ended, mesh time is free to gain or lose this much.
  const Nanos free = std::max<Nanos>(at - earlier.span.latest, 0);
  const Nanos room = std::max<Nanos>(drift(free, steering_limit(ratings)) - 1, 0);
  const Interval<MeshTime> held = earlier.at(at);
  const Interval<MeshTime> wanted = later.at(at);
  return {held.latest + free - room - wanted.earliest, wanted.latest - (held.earliest + free + room)};
}

}  // namespace

Nanos vote_gap(const MineRules& rules) {
  return kSegment *
         std::max<std::int64_t>(1, (kUsualFramesPerKs + rules.frames_per_ks / 2) / rules.frames_per_ks);
}

std::optional<Grant> terms_after(const Pledge& earlier, const Footing& group, Counter now) {
  const Ratings& ratings = group.bearing->rules.ratings;
  const Counter ends = std::max(now, earlier.course.span.latest);
  const auto held = group.band({now, ends});
  const auto closing = group.band({now, ends + kSegment});
  if (!held || !closing) return std::nullopt;

  Nanos margin = 0;
  for (const Counter at : {now, ends}) {
    for (const Nanos gap : shortfall(earlier.course, *held, at, ratings)) margin = std::max(margin, gap);
  }
  if (margin > kLargestMargin) return std::nullopt;
  Grant grant{.margin = divide_up(margin, kMicrosecond) * kMicrosecond,
              .unanchored = earlier.unanchored || ends == now};
  if (margin == 0 && ends == now) {
    grant.exact_from = MeshTime{};
    return grant;
  }
  // Once within reach, a time that keeps to the limit on its rate stays so.
  const auto first = shortfall(earlier.course, *closing, ends, ratings);
  const auto last = shortfall(earlier.course, *closing, ends + kSegment, ratings);
  Nanos wait = 0;
  for (std::size_t side = 0; side < first.size(); ++side) {
    if (first[side] > 0 && last[side] >= 0) return grant;
    if (first[side] > 0)
      wait = std::max(wait, divide_up(Wide{kSegment} * first[side], first[side] - last[side]));
  }
  grant.exact_from.ns = divide_up(closing->at(ends + wait).latest.ns, kMillisecond) * kMillisecond;
  return grant;
}

Grant stricter(const Grant& a, const Grant& b) {
  return {std::min(a.until, b.until), std::max(a.margin, b.margin), std::max(a.exact_from, b.exact_from),
          a.unanchored && b.unanchored};
}

}  // namespace meshtime
