// What a host's calendar chips prove together. Nothing says which has a battery, until one has lost its
// count.
#pragma once

#include <span>

#include "common/base/host_clocks.h"
#include "host/linux/calendar_chips.h"

namespace meshtime {

/// Each chip less the calendar's clock, by name. With it, any chip that ran on stands in for that clock.
using ChipTies = std::map<std::uint64_t, Interval<Nanos>>;

/// The tie of a chip that has gone missing. It may be the one with the battery, so it is not forgotten.
inline constexpr Interval<Nanos> kUntied{0, 86'400 * kSecond};

/// What is saved with the timekeeper's instants.
struct ChipNote {
  std::uint64_t run = 0;  ///< Of the kernel.
  Nanos reading = 0;      ///< Of the calendar's clock.
  ChipTies ties;
  /// The host's date less the calendar's clock, which is where a chip would be set to.
  std::optional<Interval<Nanos>> date;
  /// The calendar's clock and the host's date, each less the raw clock. They are saved only with a `date`.
  struct Leads {
    Nanos calendar = 0;
    Nanos date = 0;
  };
  std::optional<Leads> leads;
};

/// A host may keep its chips in local time. Of a chip that is so far past its date, how much may be its
/// zone's.
Nanos zone_of(Nanos past_date);

Bytes encode(const ChipNote& note);
std::optional<ChipNote> decode_chip_note(ByteView bytes);

/// Gives a chip of the note the name that it has now, if just one of these can be that chip, and no other.
void follow_renumbering(ChipNote& note, std::span<const ChipReading> chips);

/// Why no time can be measured by it; empty if one can.
std::string_view fault_of(const ChipReading& chip, RawTime now);

/// Any chip of `then` may be the only one that ran on, so the verdict allows for each that is not known to
/// have failed. `now` ties those that are sound, and `failed` names those that have lost their date. If
/// `then` has a date, any may have been set to that.
CalendarVerdict judge_chips(const ChipNote& then, const ChipNote& now, std::span<const std::uint64_t> failed);

}  // namespace meshtime
