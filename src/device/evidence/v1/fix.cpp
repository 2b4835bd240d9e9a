#include "device/evidence/v1/fix.h"

namespace meshtime::v1 {

std::optional<RulerClaim> claimed(const Viewpoint& view, const Claim& claim, std::size_t ruler) {
  if (view.is_ruler(ruler, {claim.device, claim.boot})) {
    return RulerClaim{{claim.at, claim.at}, claim.at >> kOriginShift};
  }
  const RulerClaim* found = claim.find(view.subject, ruler);
  return found != nullptr ? std::optional(*found) : std::nullopt;
}

RulerBounds evaluate(const Fix& fix) {
  const Viewpoint& view = fix.view;
  RulerBounds bounds;
  std::vector<Reckoning> sources;
  for (std::size_t r = 0; r < view.rulers(); ++r) {
    if (view.is_ruler(r, view.self)) {
      bounds[r] = {fix.at, fix.at};
      continue;
    }
    sources.clear();
    for (const Witness& witness : fix.witnesses) {
      const Claim& claim = witness.statement.claim;
      const auto said = claimed(view, claim, r);
      if ((witness.rulers >> r & 1U) == 0 || !said) continue;
      const Interval<Nanos> when = witness.crossing.at(claim.at, view.link_freedom());
      if (when.earliest < -kMaxCounter || when.latest > kMaxCounter || when.width() < 0) continue;
      sources.push_back({carry(said->bounds, when, fix.baselines[r], fix.at, view.freedom()),
                         view.is_ruler(r, {claim.device, claim.boot})});
    }
    if (fix.pulse) sources.push_back({carry(*fix.pulse, fix.baselines[r], fix.at, view)});
    const auto lower = second_best(Side::lower, sources, view.vouches_needed());
    const auto upper = second_best(Side::upper, sources, view.vouches_needed());
    if (lower && upper && RulerClaim::fits({lower->value, upper->value}))
      bounds[r] = {lower->value, upper->value};
  }
  return bounds;
}

}  // namespace meshtime::v1
