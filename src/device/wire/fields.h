// Fields that several of the time formats share.
#pragma once

#include "device/wire/claim.h"

namespace meshtime {

constexpr unsigned flag_if(bool set, unsigned flag) { return set ? flag : 0U; }

/// Bounds on mesh time that are carried by the cone of holdover need be no finer.
inline constexpr Nanos kMarkUnit = 100 * kMicrosecond;
constexpr Interval<MeshTime> rounded_mark(Interval<MeshTime> bounds) {
  return {{divide_down(bounds.earliest.ns, kMarkUnit) * kMarkUnit},
          {divide_up(bounds.latest.ns, kMarkUnit) * kMarkUnit}};
}

/// An interval, as its distance from `near` and its width. Each is at most `kMaxCounter`.
template <class T>
void write_interval(Writer& out, Interval<T> interval, T near) {
  out.zigzag(interval.earliest - near);
  out.natural(interval.width());
}

template <class T>
Interval<T> read_interval(Reader& in, T near) {
  const T earliest = near + in.zigzag(kMaxCounter);
  return {earliest, earliest + in.natural(kMaxCounter)};
}

template <class T>
constexpr bool writable(Interval<T> interval, T near) {
  return interval.earliest - near >= -kMaxCounter && interval.earliest - near <= kMaxCounter &&
         interval.width() >= 0 && interval.width() <= kMaxCounter;
}

}  // namespace meshtime
