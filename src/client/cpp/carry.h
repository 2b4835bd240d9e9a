// What an answer proves about another instant, a known time away.
#pragma once

#include "common/base/answer.h"

namespace meshtime::client {

/// No roster may rate a counter further from true than 200 ppm. Clients do not read the roster.
inline constexpr std::int64_t kAnyCounterPpb = 201 * kPpm;

/// A span on one clock, as it may be on another whose rate is within `ppb` of it.
constexpr Interval<Nanos> at_any_rate(Interval<Nanos> span, std::int64_t ppb) {
  return {span.earliest - drift(span.earliest, ppb), span.latest + drift(span.latest, ppb)};
}

template <class T>
constexpr Interval<T> moved(Interval<T> interval, Interval<Nanos> by) {
  return {interval.earliest + by.earliest, interval.latest + by.latest};
}

/// Bounds on the instant that is `elapsed` of true time later. `time` moves by the middle of that.
Answer carried(Answer answer, Interval<Nanos> elapsed);

}  // namespace meshtime::client
