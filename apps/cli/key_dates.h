// Dates the end of a key, which cannot be dated again. This computer's clock, true time and the mine's clock
// may be any distance apart, so none is moved back to another, and a revocation has a date on each.
#pragma once

#include "common/base/answer.h"
#include "device/roster/roster.h"

namespace meshtime::cli {

/// One instant, by this computer and by a running device.
struct Moment {
  Answer answer;  ///< Empty if no device runs.
  TrueTime stated;

  /// `stated`, moved into the device's bounds on true time if it has any.
  [[nodiscard]] TrueTime corrected() const;
  /// `stated`, or the end of bounds that disprove it. With no bounds, the mine's time if that is a little
  /// later.
  [[nodiscard]] TrueTime date() const;
  /// The latest that mesh time can have been at `past`, or `never()` if the device has none.
  [[nodiscard]] MeshTime mesh_time_at(TrueTime past) const;
  /// The same, that long ago.
  [[nodiscard]] MeshTime mesh_time_before(Nanos ago) const;
};

/// A clock that is further out than this is not corrected, but refused.
inline constexpr Nanos kClockTolerance = 600 * kSecond;

}  // namespace meshtime::cli
