#include "device/bounds/link.h"

#include <cstdlib>
#include <span>

#include "device/bounds/windows.h"

namespace meshtime {
namespace {

// How many points to try on each side of the wanted reading. Far ones help only where shocks are small.
constexpr std::size_t kLook = 3;
constexpr std::size_t kLookWithoutShocks = 7;
constexpr std::int64_t kSmallShockPpb = 500;

}  // namespace

Nanos Link::least_delay(const Passage& frame) const {
  const Nanos floor = ratings_.floor(frame.bytes);
  return floor + scale_down(floor, frame.headroom_ppb - ratings_.offset_ppb, kSecond);
}

Nanos Link::add_inbound(const Passage& frame) {
  return add(Side::upper, {frame.sent, frame.received + ratings_.tick_ns - least_delay(frame)});
}

Nanos Link::add_outbound(const Passage& frame) {
  return add(Side::lower, {frame.received + ratings_.tick_ns, frame.sent + least_delay(frame)});
}

Nanos Link::add(Side side, Point point) {
  const auto other = expected(opposite(side), point);
  if (other && side == Side::lower) outbound_slack_ = other->value - point.y;
  std::optional<Nanos> limit = other ? std::optional(other->value) : std::nullopt;
  // The last point before a silence gives no bound, but can show a leap for as long as that counts as a
  // fault.
  const Points& across = points_[index_of(opposite(side))];
  Nanos next = point.x;
  for (std::size_t n = across.count; n-- > across.count - std::min(across.count, kLook);
       next = across.at[n].x) {
    const Point& old = across.at[n];
    if (next - old.x <= kLinkMemory || std::abs(point.y - old.y) > 2 * kLinkMemory) continue;
    const Nanos value = project(opposite(side), Edge{old}, point.x, freedom_);
    if (!limit || tighter(opposite(side), value, *limit)) limit = value;
  }
  if (limit && tighter(side, point.y, *limit)) {
    clear();
    return std::abs(point.y - *limit);
  }
  Points& points = points_[index_of(side)];
  // A sound neighbour's readings only rise, so a point ahead of this one was a lie.
  while (points.count > 0 && point.x < points.at[points.count - 1].x) --points.count;
  if (const auto same = expected(side, point); same && !tighter(side, point.y, same->value)) return 0;
  if (points.count > 0 && point.x == points.at[points.count - 1].x) --points.count;
  if (points.count == kKept) {
    std::shift_left(points.at.begin(), points.at.end(), 1);
    --points.count;
  }
  points.at[points.count++] = point;
  if (!points.pinned) points.pinned = point;
  return 0;
}

// A neighbour's counter that leaps ahead makes every frame look old, but this device's shows that they are
// not.
std::optional<Link::Found> Link::expected(Side side, Point point) const {
  const Points& points = points_[index_of(side)];
  const auto found = find(side, point.x);
  if (found || points.count == 0) return found;
  const Edge last{points.at[points.count - 1]};
  if (std::abs(point.y - last.near.y) > kLinkMemory / 2) return std::nullopt;
  return Found{last, project(side, last, point.x, freedom_)};
}

std::optional<Link::Found> Link::find(Side side, Nanos x) const {
  const Points& points = points_[index_of(side)];
  std::optional<Found> best;
  const auto consider = [&](const Edge& edge) {
    const Nanos value = project(side, edge, x, freedom_);
    if (!best || tighter(side, value, best->value)) best = Found{edge, value};
  };
  const bool recent = baseline_ && x - baseline_->x <= kLinkMemory;
  const std::optional<Sample> baseline = recent ? baseline_ : std::nullopt;

  const std::size_t look = freedom_.shock_ppb < kSmallShockPpb ? kLookWithoutShocks : kLook;
  std::size_t split = points.count;
  while (split > 0 && points.at[split - 1].x > x) --split;
  const std::size_t end = std::min(points.count, split + look);
  for (std::size_t before = split - std::min(split, look); before < split; ++before) {
    if (x - points.at[before].x > kLinkMemory) continue;
    consider(edge_towards(side, points.at[before], baseline, x));
    for (std::size_t after = split; after < end; ++after) consider({points.at[before], points.at[after]});
  }
  if (split < end) consider(edge_towards(side, points.at[split], baseline, x));
  return best;
}

std::optional<Crossing> Link::crossing(Nanos theirs) const {
  const auto lower = find(Side::lower, theirs);
  const auto upper = find(Side::upper, theirs);
  if (!lower || !upper || lower->value > upper->value) return std::nullopt;
  return Crossing{lower->edge, upper->edge};
}

std::optional<Point> Link::outbound_near(Nanos own) const {
  const Points& points = points_[index_of(Side::lower)];
  if (points.count == 0) return std::nullopt;
  return std::ranges::min(std::span(points.at).first(points.count), {},
                          [&](const Point& point) { return std::abs(point.y - own); });
}

std::optional<Nanos> Link::latest_at(Nanos theirs) const {
  const auto found = find(Side::upper, theirs);
  return found ? std::optional(found->value) : std::nullopt;
}

std::int64_t Link::least_gain_ppb(Nanos span) const {
  if (!settled_ || !baseline_) return -freedom_.slope_ppb;
  const Nanos base = settled_->x - baseline_->x;
  const std::int64_t mean = scale_down(settled_->y.earliest - baseline_->y.latest - base, kSecond, base);
  // Both spans together are shorter than the gap between two shocks.
  return mean - freedom_.shock_ppb - drift(base + span, freedom_.wander_ppb_s);
}

void Link::settle(const Sample& sample) {
  // So wide a sample says nothing of the rate, and cannot show that an older baseline was a lie.
  if (sample.y.width() > drift(kLinkMemory, freedom_.slope_ppb)) {
    settled_.reset();
    return;
  }
  settled_ = sample;
  baselines_.add(sample);
  baseline_ = baselines_.best(sample.x, sample.y.width(), freedom_, sample.x - kLinkMemory);
}

void Link::pin(Nanos own) {
  for (Points& points : points_) {
    for (const Point& point : std::span(points.at).first(points.count)) {
      if (point.y <= own) points.pinned = point;
    }
  }
}

std::optional<Link::Watched> Link::since_pin() const {
  const auto& [lower, upper] = points_;
  if (!lower.pinned || !upper.pinned) return std::nullopt;
  const Point last_lower = lower.at[lower.count - 1];
  const Point last_upper = upper.at[upper.count - 1];
  // Over any longer, both devices could have been faulty.
  if (std::max(last_lower.y, last_upper.y) - std::min(lower.pinned->y, upper.pinned->y) > kOneFaultWindow)
    return std::nullopt;
  const auto gain = [](Point from, Point to) {
    return std::max<Nanos>((to.y - from.y) - (to.x - from.x), 0);
  };
  const Nanos lost = gain(last_lower, *upper.pinned);
  return Watched{{std::max(lower.pinned->y, upper.pinned->y), std::min(last_lower.y, last_upper.y)},
                 {gain(*lower.pinned, last_upper), lost + drift(lost, ratings_.offset_ppb + kPpm)},
                 gain(last_upper, *lower.pinned)};
}

void Link::clear() {
  points_ = {};
  baselines_.clear();
  baseline_.reset();
  settled_.reset();
}

}  // namespace meshtime
