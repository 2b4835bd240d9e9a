#include "device/bounds/bearing.h"

namespace meshtime {

std::optional<Counter> Bearing::next_ageing(Counter reading) const {
  if (!ageing.younger) return std::nullopt;
  const Counter next{Ageing::of(ageing.since, aged(reading).baselines, {}, {}).whole_until + 1};
  return next > reading ? std::optional(next) : std::nullopt;
}

void add_slip(std::shared_ptr<const Bearing>& bearing, Slip slip) {
  if (!bearing || slip == Slip{}) return;
  auto copy = std::make_shared<Bearing>(*bearing);
  copy->ageing.slip = copy->ageing.slip + slip;
  bearing = std::move(copy);
}

Bearing bearing_of(const Fix& fix) {
  const Viewpoint& view = fix.view;
  Bearing bearing{.rules = view.rules,
                  .freedom = view.freedom(),
                  .own = view.own_ruler(),
                  .at = fix.at,
                  .bounds = fix.bounds,
                  .baselines = fix.baselines,
                  .ageing = fix.ageing};
  const auto rounded = [](Nanos span) {
    return divide_up(std::clamp<Nanos>(span, 0, kMaxCounter), kVoucherUnit) * kVoucherUnit;
  };
  bearing.vouchers.reserve(fix.witnesses.size());
  for (const Witness& witness : fix.witnesses) {
    const Claim& claim = witness.claim;
    Nanos widest = 0;
    for (std::size_t r = 0; r < view.rulers(); ++r) {
      const auto said = claimed(view, claim, r);
      if (said && (witness.rulers >> r & 1U) != 0) widest = std::max(widest, said->bounds.half_width());
    }
    const Nanos link = witness.crossing.at(claim.at, view.link_freedom()).half_width();
    bearing.vouchers.push_back({claim.device, rounded(widest), rounded(link)});
  }
  if (fix.pulse) bearing.own_feed = rounded(fix.pulse->time.half_width());
  return bearing;
}

}  // namespace meshtime
