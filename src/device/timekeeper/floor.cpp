#include "device/timekeeper/floor.h"

#include "common/base/extremes.h"
#include "device/bounds/timeline.h"

namespace meshtime {

// A cap counts once three neighbours hold it, so that two still do if a liar withdraws, and a restart goes by
// the second-highest. With only two neighbours both must hold it, and a restart goes by the higher.
Floor::Held Floor::held_by_neighbours(const Neighbourhood& neighbourhood, Counter now) const {
  Highest<std::int64_t, 3> caps(kUsualLeadSeconds);
  std::size_t count = 0;
  for (const auto& neighbour : neighbourhood.all()) {
    if (!neighbourhood.live(*neighbour, now)) continue;
    caps.add(decode_standing(neighbour->payload()).lead_s);
    ++count;
  }
  const auto liars = static_cast<std::size_t>(rules_.tolerated_faults);
  const std::size_t spare = count > 2 * liars ? liars : 0;
  return {.safely = caps.without(liars + spare), .at_most = caps.without(spare)};
}

void Floor::review(Nanos lead, const Neighbourhood& neighbourhood, Counter now) {
  // The margin gives the disk and the neighbours time to follow.
  const std::int64_t needed =
      std::clamp(divide_up(lead + lead / 4 + kSecond, kSecond), kUsualLeadSeconds, kMaxLeadSeconds);
  // A cap falls only once a neighbour that died under it has been overtaken.
  if (needed >= wanted_s_ || now - needed_at_ > (60 + 2 * wanted_s_) * kSecond) {
    wanted_s_ = needed;
    needed_at_ = now;
  }
  allowed_s_ =
      std::min({wanted_s_, saved_s_, std::max(allowed_s_, held_by_neighbours(neighbourhood, now).safely)});
}

MeshTime Floor::last_possible(Interval<MeshTime> time_line, Nanos uptime, const Neighbourhood& neighbourhood,
                              Counter now) const {
  const MeshTime at_start = time_line.latest - uptime + drift(uptime, widening_rate(rules_.ratings));
  return at_start + std::max(saved_s_, held_by_neighbours(neighbourhood, now).at_most) * kSecond;
}

}  // namespace meshtime
