// Instants on each time scale, and intervals of them.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>

#include "common/base/rounding.h"

namespace meshtime {

/// A duration in whole nanoseconds.
using Nanos = std::int64_t;

inline constexpr Nanos kMicrosecond = 1'000;
inline constexpr Nanos kMillisecond = 1'000'000;
inline constexpr Nanos kSecond = 1'000'000'000;
inline constexpr std::int64_t kPpm = 1'000;  ///< Rates are in parts per billion.

/// A reading on one time scale. Readings on different scales do not mix.
template <class Scale>
struct Instant {
  Nanos ns = 0;

  static constexpr Instant never() { return {std::numeric_limits<Nanos>::max()}; }
  friend constexpr bool operator==(Instant, Instant) = default;
  friend constexpr std::strong_ordering operator<=>(Instant a, Instant b) { return a.ns <=> b.ns; }
  friend constexpr Instant operator+(Instant a, Nanos d) { return {a.ns + d}; }
  friend constexpr Instant operator-(Instant a, Nanos d) { return {a.ns - d}; }
  friend constexpr Nanos operator-(Instant a, Instant b) { return a.ns - b.ns; }
};

using Counter = Instant<struct CounterScale>;        ///< This device's raw oscillator, since it started.
using CalendarTime = Instant<struct CalendarScale>;  ///< The battery-backed clock, which may be wrong.
using MeshTime = Instant<struct MeshScale>;          ///< The mine's time line, or a group's.
using TrueTime = Instant<struct TrueScale>;          ///< TAI, from 1970.

template <class T>
struct Interval {
  T earliest{};
  T latest{};

  [[nodiscard]] constexpr Nanos width() const { return latest - earliest; }
  [[nodiscard]] constexpr Nanos half_width() const { return (width() + 1) / 2; }
  [[nodiscard]] constexpr T middle() const { return earliest + width() / 2; }
  [[nodiscard]] constexpr bool contains(T t) const { return earliest <= t && t <= latest; }
  [[nodiscard]] constexpr bool overlaps(const Interval& other) const {
    return earliest <= other.latest && other.earliest <= latest;
  }
  [[nodiscard]] constexpr Interval widened(Nanos by) const { return {earliest - by, latest + by}; }
  [[nodiscard]] constexpr bool holds(const Interval& other) const {
    return earliest <= other.earliest && other.latest <= latest;
  }
  [[nodiscard]] constexpr Interval hull(const Interval& other) const {
    return {std::min(earliest, other.earliest), std::max(latest, other.latest)};
  }
  friend constexpr bool operator==(const Interval&, const Interval&) = default;
};

/// How far a rate error of `ppb` can carry a clock in `span`, which may be negative. Rounded up.
constexpr Nanos drift(Nanos span, std::int64_t ppb) {
  return scale_up(span < 0 ? -span : span, ppb, kSecond);
}

}  // namespace meshtime
