// A device's answers for the near future as plain data, for readers that cannot ask it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "common/base/answer.h"

namespace meshtime {

inline constexpr std::int64_t kGainUnit = std::int64_t{1} << 32U;

/// A straight line over the counter: `ns` at the outlook's base, gaining `gain` / 2^32 on each nanosecond.
struct Ray {
  Nanos ns = 0;
  std::int64_t gain = 0;

  [[nodiscard]] Nanos at(Nanos elapsed) const { return ns + elapsed + scale_down(elapsed, gain, kGainUnit); }
};

/// Two rays that bound a time up to the horizon, each rounded outward.
struct Corridor {
  Ray earliest;
  Ray latest;
  bool present = false;
};

/// Stays right however long its daemon is paused: past `horizon` it widens, and past `refuse_after` it
/// refuses. Its layout is that of the shared page, which running programs rely on.
struct Outlook {
  Counter base;
  Nanos horizon = 0;
  Nanos refuse_after = 0;
  std::int64_t widening_gain = 0;  ///< How fast edges open past the horizon, as in `Ray`.
  Ray time_before;                 ///< The mesh clock until `turn` after the base,
  Ray time_after;                  ///< and from then on, based at the turn.
  Nanos turn = 0;
  Corridor interval;
  Corridor group_interval;
  Corridor true_interval;
  GroupId group = 0;
  BootId boot = 0;
  Status status = Status::unsynchronized;
  Reason reason = Reason::starting;
  bool anchored = false;
  std::uint32_t assured_ms = 0;  ///< For so long after the base, its clock may be read with later outlooks.
  EraId era;

  /// Bounds that were assured for a later stretch, with this one's clock, which runs on until the next.
  [[nodiscard]] Outlook continued_by(Outlook later) const {
    later.time_after = time_after;
    later.time_before = {time_before.at(later.base - base), time_before.gain};
    later.turn = base + turn - later.base;
    later.anchored = false;
    later.status = std::min({later.status, status, Status::holdover});
    later.reason = Reason::daemon_silent;
    return later;
  }

  /// The answer at a reading no earlier than `base`.
  [[nodiscard]] Answer at(Counter counter) const {
    Answer answer{.counter = counter, .boot = boot, .era = era};
    const Nanos elapsed = counter - base;
    if (elapsed < 0 || elapsed > refuse_after) {
      answer.reason = elapsed < 0 ? Reason::before_history : Reason::daemon_silent;
      return answer;
    }
    answer.reason = reason;
    if (true_interval.present) answer.true_interval = edges<TrueTime>(true_interval, elapsed);
    if (group_interval.present) {
      answer.group = group;
      answer.group_interval = edges<MeshTime>(group_interval, elapsed);
    }
    if (status == Status::unsynchronized) return answer;

    const bool lapsed = elapsed > horizon;
    const MeshTime time{elapsed < turn ? time_before.at(elapsed) : time_after.at(elapsed - turn)};
    answer.status = lapsed ? Status::holdover : status;
    if (lapsed && status == Status::synchronized) answer.reason = Reason::daemon_silent;
    answer.time = time;
    answer.interval = edges<MeshTime>(interval, elapsed).hull({time, time});
    answer.anchored = anchored && !lapsed;
    return answer;
  }

 private:
  template <class T>
  [[nodiscard]] Interval<T> edges(const Corridor& corridor, Nanos elapsed) const {
    if (elapsed <= horizon) return {{corridor.earliest.at(elapsed)}, {corridor.latest.at(elapsed)}};
    return {{Ray{corridor.earliest.at(horizon), -widening_gain}.at(elapsed - horizon)},
            {Ray{corridor.latest.at(horizon) + 1, widening_gain}.at(elapsed - horizon)}};
  }
};

static_assert(std::is_trivially_copyable_v<Outlook> && sizeof(Outlook) == 248);
static_assert(offsetof(Outlook, status) == 216 && offsetof(Outlook, era) == 224);

}  // namespace meshtime
