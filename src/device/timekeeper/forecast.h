// Turns the present fixes into an outlook: straight lines that stay outside the bounds until a horizon.
#pragma once

#include "device/timekeeper/state.h"

namespace meshtime {

/// An outlook moves on to the next certificate this long before the last one ends.
inline constexpr Nanos kHandover = 60 * kMillisecond;

Outlook make_outlook(const KeeperState& state, Counter now);

}  // namespace meshtime
