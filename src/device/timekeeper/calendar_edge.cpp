#include "device/timekeeper/calendar_edge.h"

#include <algorithm>
#include <utility>

namespace meshtime {
namespace {

constexpr Nanos kFinest = kMillisecond;
constexpr Nanos kReadingsInPass = 33;  // Two passes narrow a second to that.
// A calendar that is set must be noticed within four seconds, whatever the phase of the other readings.
constexpr Nanos kRest = 5 * kSecond / 2;

}  // namespace

CalendarEdge::CalendarEdge(const Ratings& ratings, Nanos tick, CalendarTime zero, Counter now)
    : tick_(tick),
      parting_ppb_(2 * ratings.offset_ppb),
      zero_{zero, zero + tick},
      last_(zero + now.ns),
      read_at_(now) {
  aim(zero, now);
}

void CalendarEdge::read(CalendarTime zero, Counter now) {
  const Interval<CalendarTime> held = this->zero(now);
  zero_ = {zero, zero + tick_};
  const bool ticked = std::exchange(last_, zero + now.ns) != zero + now.ns;
  if (held.overlaps(zero_)) {
    zero_ = {std::max(held.earliest, zero_.earliest), std::min(held.latest, zero_.latest)};
    if (ticked && now - read_at_ <= kFinest) found_ = now;
  } else {
    found_.reset();
  }
  read_at_ = now;
  aim(zero, now);
}

void CalendarEdge::take(CalendarTime zero, Nanos lag, Counter now) {
  const Interval<CalendarTime> held = this->zero(now);
  zero_ = {zero, zero + lag};
  // A busy host now and then places a tick roughly, which need not undo what is known.
  if (zero_.holds(held) || (lag > 2 * held.width() && zero_.overlaps(held)))
    zero_ = {std::max(held.earliest, zero_.earliest), std::min(held.latest, zero_.latest)};
  found_ = read_at_ = now;
  next_ = Counter::never();
}

void CalendarEdge::start_afresh(Counter now) {
  zero_ = zero_.widened(2 * tick_);
  read_at_ = now;
  found_.reset();
  next_ = Counter::never();
}

// Each pass begins before the tick can come and goes on until it has, so it does not rest on the last.
void CalendarEdge::aim(CalendarTime zero, Counter now) {
  if (tick_ <= kFinest) return;
  const Nanos step = std::max(zero_.width() / kReadingsInPass, kFinest / 2);
  Counter soonest = now + (zero + tick_ - zero_.latest);
  if (found_ && soonest < *found_ + kRest)
    soonest = soonest + divide_up(*found_ + kRest - soonest, tick_) * tick_;
  soonest = soonest - drift(soonest - now, parting_ppb_) - kFinest / 8;
  next_ = soonest > now ? soonest : now + step;
}

Nanos CalendarEdge::scatter() const {
  return (found_ || tick_ <= kFinest ? zero_.width() : 0) + drift(kRest + tick_, parting_ppb_);
}

bool CalendarEdge::searching() const { return !found_ && next_ != Counter::never(); }

}  // namespace meshtime
