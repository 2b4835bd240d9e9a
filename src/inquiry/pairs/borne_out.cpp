#include "inquiry/pairs/borne_out.h"

#include "device/bounds/windows.h"
#include "device/wire/claim.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {

Answer borne_out(const LoggedLinks& trail, const LinkSurvey::Lookup& lookup, const Ratings& ratings) {
  const std::int64_t ppb = between_devices(ratings, false, false).slope_ppb + 2 * kTimelinePpb;
  // Each neighbour's answer, and how much later the device's trail was made.
  std::vector<std::pair<const Answer*, Interval<Nanos>>> accounts;
  for (const DenseLink& link : trail.links) {
    const LoggedLinks* other = lookup({link.device, link.start});
    if (other == nullptr) continue;
    if (const auto then = other->link_to(trail)) {
      const Interval<Nanos> later{trail.counter - then->latest, trail.counter - then->earliest};
      accounts.emplace_back(&other->answer, stretched(later, ppb).widened(2 * ratings.tick_ns));
    }
  }
  Answer answer = trail.answer;
  const auto bear_out = [&]<class T>(std::optional<Interval<T>> Answer::*scale, const auto& is_alike) {
    std::optional<Interval<T>> best;
    for (const auto& [theirs, later] : accounts) {
      const std::optional<Interval<T>>& said = theirs->*scale;
      if (!said || !in_range(said) || !is_alike(*theirs)) continue;
      const Interval<T> here{said->earliest + later.earliest, said->latest + later.latest};
      const Interval<T> so_far = best.value_or(here);
      best = {std::max(so_far.earliest, here.earliest), std::min(so_far.latest, here.latest)};
    }
    std::optional<Interval<T>>& own = answer.*scale;
    own = own && in_range(own) && best ? std::optional(own->hull(*best)) : std::nullopt;
  };
  bear_out(&Answer::interval, [&](const Answer& theirs) { return theirs.era == answer.era; });
  bear_out(&Answer::group_interval,
           [&](const Answer& theirs) { return theirs.era == answer.era && theirs.group == answer.group; });
  bear_out(&Answer::true_interval, [](const Answer& /*theirs*/) { return true; });
  return answer;
}

}  // namespace meshtime::inquiry
