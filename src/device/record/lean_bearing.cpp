#include "device/record/lean_bearing.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kGrainsInAWidth = 512;
constexpr std::int64_t kRanksInAnOctave = 16;

/// Instants only move back, so nothing seems younger than it is.
Bearing rounded(Bearing bearing, unsigned grain, const Roster& roster) {
  const Grid fine(grain, roster);
  const Grid coarse(grain + kBaselineIsCoarserBy, roster);
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    if (auto& bounds = bearing.bounds[r]) bounds = fine.round({bearing.at, *bounds}).y;
    if (auto& baseline = bearing.baselines[r]) baseline = coarse.round(*baseline);
  }
  bearing.at = fine.round({bearing.at}).x;
  return bearing;
}

}  // namespace

Grid::Grid(unsigned grain, const Roster& roster)
    : slope_ppb(
          std::max<std::int64_t>(between_devices(roster.rules().ratings, false, false).slope_ppb, 50 * kPpm)),
      y(Nanos{1} << grain),
      x(y * static_cast<Nanos>(std::bit_floor(static_cast<std::uint64_t>(kSecond / slope_ppb) | 1U))) {}

Sample Grid::round(const Sample& exact) const {
  const Nanos step = divide_down(exact.x, x) * x - exact.x;
  const Interval<Nanos> moved =
      Interval<Nanos>{exact.y.earliest + step, exact.y.latest + step}.widened(drift(step, slope_ppb));
  return {exact.x + step, {divide_down(moved.earliest, y) * y, divide_up(moved.latest, y) * y}};
}

std::int64_t rank_of_span(Nanos span) {
  std::int64_t rank = 0;
  for (span /= kVoucherUnit; span > 2 * kRanksInAnOctave; span = divide_up(span, 2)) rank += kRanksInAnOctave;
  return rank + span;
}

Nanos span_of_rank(std::int64_t rank) {
  const std::int64_t octave = std::max<std::int64_t>(rank / kRanksInAnOctave - 1, 0);
  return ((rank - octave * kRanksInAnOctave) << octave) * kVoucherUnit;
}

SharedBytes lean_part(const SharedBytes& part, Nanos width, const Roster& roster) {
  const PartPtr opened = is_common_part(*part) ? nullptr : read_part(*part, roster).value;
  const auto* exact = opened ? std::get_if<BearingPart>(&opened->content) : nullptr;
  if (exact == nullptr || width < kGrainsInAWidth) return part;
  const auto grain =
      static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(width / kGrainsInAWidth))) - 1;
  Bearing bearing = rounded(exact->bearing, std::min(grain, kCoarsestGrain), roster);
  for (Voucher& voucher : bearing.vouchers) {
    for (Nanos* span : {&voucher.claim, &voucher.link}) *span = span_of_rank(rank_of_span(*span));
  }
  Bytes lean = encode_part(exact->role, bearing);
  // A baseline may have become too long.
  return read_part(lean, roster).value ? std::make_shared<const Bytes>(std::move(lean)) : part;
}

std::optional<unsigned> grain_of(const Bearing& bearing, const Roster& roster) {
  std::uint64_t edges = 1U << kCoarsestGrain;
  for (const auto& bounds : bearing.bounds) {
    if (bounds)
      edges |= static_cast<std::uint64_t>(bounds->earliest) | static_cast<std::uint64_t>(bounds->latest);
  }
  for (auto grain = static_cast<unsigned>(std::countr_zero(edges)) + 1; grain-- > 0;) {
    const Bearing again = rounded(bearing, grain, roster);
    if (again.at == bearing.at && again.baselines == bearing.baselines) return grain;
  }
  return std::nullopt;
}

}  // namespace meshtime
