#include "device/timekeeper/time_cover.h"

#include "common/base/extremes.h"

namespace meshtime {
namespace {

// As for the cap, three neighbours must be covered, so that two still are if one lies or stays off. Where
// that is most of them, two will do, or a thin tunnel could bear no run of failed disks.
std::uint8_t hops_of_enough(const Neighbourhood& neighbourhood, const MineRules& rules, Counter now) {
  Lowest<std::uint8_t, 3> hops(kMostCoverHops);
  std::size_t heard = 0;
  for (const auto& neighbour : neighbourhood.all()) {
    if (!neighbourhood.live(*neighbour, now) || neighbour->flag || neighbour->group() == 0) continue;
    hops.add(Reader(neighbour->beacon.extra(BeaconExtra::unsaved)).byte());
    ++heard;
  }
  const auto liars = static_cast<std::size_t>(rules.tolerated_faults);
  return hops.without(heard > 4 * liars ? 2 * liars : heard > liars ? liars : 0);
}

}  // namespace

void TimeCover::review(const DurableState& durable, const Neighbourhood& neighbourhood,
                       std::optional<MeshTime> time, Counter now) {
  const std::uint8_t nearest = hops_of_enough(neighbourhood, rules_, now);
  const bool failing = durable.is_failing(now);
  const bool covered = time && time <= durable.saved_ceiling();
  // A slow write can land when its ceiling has already passed.
  hops_ = failing || (tried_ && time && !covered) ? static_cast<std::uint8_t>(nearest + 1) : 0;
  tried_ = time && (tried_ || failing || covered);
  // After a pause it has yet to hear anybody, and its own write is only now on its way.
  by_others_ = tried_ && (nearest < kMostCoverHops || (by_others_ && !failing && !covered));
  if (!time) others_ceiling_.reset();
  if (!time || !tried_ || nearest == kMostCoverHops) return;
  // Those disks had no write overdue when their word set out, and all save at the same times.
  const Pace pace(rules_);
  const Nanos saved_by = time->ns - kLongestWrite / 3 - pace.silence - nearest * pace.period;
  others_ceiling_ = std::max(others_ceiling_, {{(saved_by / kRecallGap + 1) * kRecallGap + kLongestWrite}});
}

std::optional<BeaconExtra> TimeCover::extra() const {
  return hops_ == 0 ? std::nullopt : std::optional(BeaconExtra{BeaconExtra::unsaved, {hops_}});
}

}  // namespace meshtime
