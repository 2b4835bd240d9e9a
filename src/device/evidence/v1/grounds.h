// From certificates and fixes to an answer. The device and the verifier both go through here.
#pragma once

#include <optional>
#include <span>

#include "device/evidence/evidence.h"
#include "device/evidence/v1/fix.h"
#include "device/evidence/v1/timeline.h"

namespace meshtime::v1 {

/// Nobody says `anchored` until this long after a certificate that admits no anchor has ended.
inline constexpr Nanos kGrace = 3 * kSecond;
/// A certificate, and a fix of its datum.
struct Footing {
  const Certificate* certificate = nullptr;
  const Fix* fix = nullptr;

  explicit operator bool() const { return certificate != nullptr; }
  [[nodiscard]] std::optional<Interval<MeshTime>> at(Counter reading) const;
};

/// All that one answer rests on. It points into the caller's objects.
struct Grounds {
  Footing mine;
  Footing group;
  const Fix* truth = nullptr;
};

/// What a mine-wide certificate allows a device to say.
struct MineWide {
  Interval<MeshTime> time_line;  ///< Holds mesh time.
  Interval<MeshTime> interval;   ///< Also holds true time, whenever some device may be saying `anchored`.
  bool in_force = false;
  bool covers = false;
  bool anchored = false;
};

MineWide judge(const Certificate& certificate, Interval<MeshTime> time_line,
               const std::optional<Interval<TrueTime>>& truth);
std::optional<Interval<TrueTime>> true_bounds(const Fix* truth, Counter reading);

/// The answer on these grounds. It is unsynchronized unless they bound mesh time and the reading has a time.
Answer conclude(const Grounds& grounds, const Reading& reading);

/// Sorts a record's parts into grounds. Throws NotProven if they conflict, or belong to another device or
/// start.
Grounds grounds_of(std::span<const PartPtr> parts, const Reading& reading);

/// Explains the half-width of an answer that was concluded on these grounds.
std::optional<BoundTerms> terms_of(const Grounds& grounds, const Answer& answer);

}  // namespace meshtime::v1
