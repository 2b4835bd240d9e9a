// The host's clocks that outlast a start, by which a device carries what it saved into the next.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace meshtime {

/// A host that says how far its calendar lags has seen that tick within this.
inline constexpr Nanos kEdgeLasts = 6 * kSecond;

/// A host finds an edge of its chip's tick every two seconds, and looks at that every second.
inline constexpr Nanos kChipsReadWithin = 3 * kSecond;

/// What a host's chips show of the clock against which an earlier start saved its instants.
struct CalendarVerdict {
  /// This start's clock, less what that one would read had it run on. Absent if nothing is known to have run.
  std::optional<Interval<Nanos>> ahead;
  bool pending = false;  ///< A chip that is missing may yet show it, to a later start.
  /// Chips and date have leapt this far together. They were set, or the date was put right after a pause.
  Nanos may_have_paused = 0;
};

/// A chip has leapt ahead of the counter, by over a second.
struct CalendarLeap {
  Nanos by = 0;
  /// As one does that is set, and the calendar has not followed it. Otherwise the host awaits a ruling.
  bool onto_date = false;
};

/// For a host that has several chips, or cannot tell which has a battery. No call may wait.
class CalendarWitness {
 public:
  virtual ~CalendarWitness() = default;
  /// How the chips stand to the calendar's clock. It is saved in one row with the instants.
  [[nodiscard]] virtual Bytes note() const = 0;
  /// Changes whenever the last note has ceased to hold.
  [[nodiscard]] virtual std::uint32_t edition() const = 0;
  /// A chip has been set while a verdict was pending, so no later start may have one.
  [[nodiscard]] virtual bool has_lost_count() const { return false; }
  /// The calendar differs from the host's date, so nobody has set it from that.
  [[nodiscard]] virtual bool is_off_date() const { return false; }
  /// It has read a leap that the calendar has yet to follow or pass over.
  [[nodiscard]] virtual bool holds_a_leap() const { return false; }
  /// Gives each leap once.
  virtual std::optional<CalendarLeap> take_leap() { return std::nullopt; }
  /// If the host was `paused`, the calendar follows the chip, or the device is started again.
  virtual void rule_on_leap(bool /*paused*/) {}
  /// Of the clock with that name, and the note that was saved with it. The note may be empty or damaged.
  virtual CalendarVerdict judge(std::uint64_t name, ByteView note) = 0;
};

/// The clock that the calendar is read from.
struct CalendarBase {
  std::uint64_t name = 0;       ///< Saved instants count only under the same name.
  Nanos shift = 0;              ///< The calendar less that clock.
  bool follows_unnamed = true;  ///< Instants that were saved with no name count as they stand.
  Nanos tick = 0;               ///< It counts for nothing while the roster rates calendars as any finer.
  CalendarWitness* witness =
      nullptr;               ///< It outlives the device. With none, the clock is taken to have run on.
  bool one_crystal = false;  ///< It and the counter count the cycles of the same one.
};

/// The clock that the counter is read from, if it runs on while the device is stopped.
struct CounterBase {
  std::uint64_t name = 0;  ///< It changes whenever that clock stops or starts afresh. 0 if there is none.
  Nanos origin = 0;        ///< That clock less the counter.
};

struct HostClocks {
  CalendarBase calendar;
  CounterBase counter;
};

}  // namespace meshtime
