#include "inquiry/pairs/ties.h"

#include "device/bounds/fix.h"

namespace meshtime::inquiry {
namespace {

/// Two shocks of one oscillator are further apart than this on any counter.
constexpr Nanos kOneShockEach = 59'950 * kMillisecond;

// A minute holds one shock of each counter, and a bump that comes and goes needs three. So the curve keeps
// between the chord and the two lines that carry on from either side, but for wander.
std::optional<Nanos> by_four(Side side, std::span<const Sample, 4> ties, Nanos x, const Freedom& freedom) {
  // A second shock can only be this near to an end, where it moves the outer tie alone.
  const Nanos excess = std::max<Nanos>(ties[3].x - ties[0].x - kOneShockEach, 0);
  if (excess > std::min({ties[1].x - ties[0].x, ties[3].x - ties[2].x, kOneShockEach})) return std::nullopt;
  const Freedom calm{freedom.slope_ppb, 0, freedom.wander_ppb_s};
  const auto outer = [&](const Sample& tie) {
    return Sample{tie.x, tie.y.widened(drift(excess, freedom.shock_ppb))};
  };
  const auto [least, most] = std::minmax({carry(side, ties[1].point(side), ties[2], x, calm),
                                          carry(side, ties[1].point(side), outer(ties[0]), x, calm),
                                          carry(side, ties[2].point(side), outer(ties[3]), x, calm)});
  return side == Side::lower ? least : most;
}

Nanos edge_at(Side side, std::span<const Sample> ties, Nanos x, const Freedom& freedom) {
  Nanos best = carry(side, ties[0].point(side), {}, x, freedom);
  const auto take = [&](Nanos edge) { best = tighter(side, edge, best) ? edge : best; };
  for (const Sample& near : ties) {
    for (const Sample& far : ties) take(carry(side, near.point(side), far, x, freedom));
  }
  const auto after =
      static_cast<std::size_t>(std::ranges::upper_bound(ties, x, {}, &Sample::x) - ties.begin());
  if (after >= 2 && after + 2 <= ties.size())
    take(by_four(side, ties.subspan(after - 2).first<4>(), x, freedom).value_or(best));
  return best;
}

}  // namespace

Interval<Nanos> across_ties(std::span<const Sample> ties, Nanos x, const Freedom& freedom) {
  return {edge_at(Side::lower, ties, x, freedom), edge_at(Side::upper, ties, x, freedom)};
}

}  // namespace meshtime::inquiry
