// An emulated battery's gauge.
#pragma once

#include "device/health/health.h"
#include "lab/world/power.h"

namespace meshtime::lab {

/// The cell was full when the meter began, and has done `work` in the `span` since.
inline Battery gauge_after(const Work& work, Nanos span, const PowerSettings& power) {
  if (span < kSecond) return {Battery::Supply::battery};
  const Currents drawn = currents_of(work, span, power);
  const double ma =
      drawn.listening + drawn.sending + drawn.cryptography + drawn.calls + drawn.flash + drawn.base;
  const double left_mah =
      std::max(0.0, power.battery_mah - ma * static_cast<double>(span) / (3600 * kSecond));
  return {Battery::Supply::battery, static_cast<std::uint8_t>(100 * left_mah / power.battery_mah),
          ma > 0 ? std::optional(static_cast<std::uint64_t>(std::min(left_mah / ma, 1e6))) : std::nullopt};
}

}  // namespace meshtime::lab
