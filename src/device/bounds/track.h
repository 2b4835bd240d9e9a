// Hard bounds on one clock as a function of another, from a point or two and the ratings. See docs/bound.md.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/ratings.h"
#include "common/base/time.h"

namespace meshtime {

/// How freely a clock y may move against a clock x.
struct Freedom {
  std::int64_t slope_ppb = 0;
  std::int64_t shock_ppb = 0;
  std::int64_t wander_ppb_s = 0;
};

/// Between the oscillators of two devices.
Freedom between_devices(const Ratings& ratings, bool one_is_vehicle, bool other_is_vehicle);
/// Between a device's oscillator and true time.
Freedom against_true_time(const Ratings& ratings, bool vehicle);

enum class Side : std::uint8_t { lower, upper };

constexpr Side opposite(Side side) { return side == Side::lower ? Side::upper : Side::lower; }
constexpr std::size_t index_of(Side side) { return static_cast<std::size_t>(side); }
/// Whether `a` says more than `b`, as a bound on that side.
constexpr bool tighter(Side side, Nanos a, Nanos b) { return side == Side::lower ? a > b : a < b; }
constexpr Nanos edge_of(Interval<Nanos> bounds, Side side) {
  return side == Side::lower ? bounds.earliest : bounds.latest;
}

/// A one-sided bound on y at exactly x.
struct Point {
  Nanos x = 0;
  Nanos y = 0;
};

/// Bounds on y, on both sides, at exactly x.
struct Sample {
  Nanos x = 0;
  Interval<Nanos> y;
  Nanos lag = 0;  ///< How long before x the oldest frame behind it passed.

  [[nodiscard]] Nanos since() const { return x - lag; }
  [[nodiscard]] Point point(Side side) const { return {x, edge_of(y, side)}; }
};

/// The support for one bound. `near` bounds the same side. So does `far` if the bound is wanted between the
/// two; if it is wanted beyond `near`, `far` bounds the opposite side.
struct Edge {
  Point near;
  std::optional<Point> far;
};

/// The edge that carries `near` to x, with the side of `other` that this takes.
Edge edge_towards(Side side, Point near, const std::optional<Sample>& other, Nanos x);

/// The bound on y at x. Values must lie within 2^62 + 2^60 of each other, and x within 2^60.
Nanos project(Side side, const Edge& edge, Nanos x, const Freedom& freedom);

/// The bound on y at x from the latest sample and an earlier one.
Nanos project(Side side, const Sample& latest, const std::optional<Sample>& baseline, Nanos x,
              const Freedom& freedom);

}  // namespace meshtime
