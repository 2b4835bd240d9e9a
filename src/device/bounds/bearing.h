// What a fix comes to: bounds on some rulers, in the small form that answers and records keep.
#pragma once

#include <optional>
#include <vector>

#include "device/bounds/fix.h"

namespace meshtime {

/// A neighbour whose claim set an edge, with the half-widths of that claim and of the link to it.
struct Voucher {
  DeviceId device = 0;
  Nanos claim = 0;
  Nanos link = 0;
};

/// A neighbour that had no say.
struct LeftOut {
  DeviceId device = 0;
  std::uint8_t verdict = 0;  ///< A `Verdict`.
};

struct Bearing {
  MineRules rules;
  Freedom freedom;                 ///< Of each ruler, against the device's counter.
  std::optional<std::size_t> own;  ///< The ruler that is that counter.
  Nanos at = 0;
  RulerBounds bounds;
  Samples baselines;
  Ageing ageing;
  std::optional<Nanos> shift;  ///< In a fork, what its own ruler reads more than the counter.
  MeshTime backed;             ///< The last whole second at which it knows that the datum was backed, or 0.

  // These only explain it.
  std::vector<Voucher> vouchers;
  std::vector<LeftOut> left_out;
  std::optional<Nanos> own_feed;  ///< The half-width of its own feed's pulse, if that set an edge.

  /// What may be used of it at that reading.
  [[nodiscard]] Surveyed aged(Counter reading) const {
    return Surveyed{at, bounds, baselines, own, freedom, shift.value_or(0)}.aged(ageing, reading.ns);
  }
  /// Bounds on the rulers whenever the counter reads this.
  [[nodiscard]] RulerBounds at_reading(Counter reading) const {
    return project_rulers(aged(reading), {reading.ns, reading.ns + rules.ratings.tick_ns});
  }
  /// The counter at its oldest frame, but for those of its baselines.
  [[nodiscard]] Counter since() const { return {ageing.younger ? ageing.since : at}; }
  /// The first reading after this one at which it is older by a stage, if there is one.
  [[nodiscard]] std::optional<Counter> next_ageing(Counter reading) const;
  /// How long before that reading the bounds on each ruler began to be measured.
  [[nodiscard]] std::array<Nanos, kMaxMembers> ages(Counter reading) const {
    const Samples used = reading.ns <= ageing.whole_until ? baselines : aged(reading).baselines;
    std::array<Nanos, kMaxMembers> spans{};
    for (std::size_t r = 0; r < kMaxMembers; ++r)
      spans[r] = r == own ? 0 : reading.ns - used[r].value_or(Sample{at}).x;
    return spans;
  }
};

/// The unit to which a voucher's half-widths are rounded up.
inline constexpr Nanos kVoucherUnit = 100;

Bearing bearing_of(const Fix& fix);
/// Replaces a bearing, if there is one, by a copy that allows for more slip.
void add_slip(std::shared_ptr<const Bearing>& bearing, Slip slip);

}  // namespace meshtime
