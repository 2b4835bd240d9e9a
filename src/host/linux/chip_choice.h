// Which of a host's calendar chips to go by. Nothing says which has a battery, until one has lost its count.
#pragma once

#include <span>

#include "common/base/host_clocks.h"
#include "host/linux/calendar_chips.h"

namespace meshtime {

/// What each chip read at one instant, by name. With it, any chip that ran on stands in for one that did not.
using ChipTies = std::map<std::uint64_t, Nanos>;

/// A chip that loses its power counts again from a date in its maker's past, which is before this: 2025.
inline constexpr Nanos kEarliestChipDate = 1'735'689'600 * kSecond;

/// Why no time can be measured by it; empty if one can.
std::string_view fault_of(const ChipReading& chip, RawTime now);
ChipTies ties_of(std::span<const ChipReading> chips, RawTime now);
/// Whether the chips stand otherwise to each other than they did.
bool have_moved(const ChipTies& then, const ChipTies& now);

/// The calendar's base, with no shift, for going by the chip `name` from now on.
CalendarBase base_for(std::uint64_t name, const ChipTies& then, const ChipTies& now);

}  // namespace meshtime
