#include "device/steering/floor.h"

#include "common/base/extremes.h"
#include "device/bounds/windows.h"

namespace meshtime {

// A cap counts once three neighbours hold it, so that two still do if a liar withdraws, and a restart goes by
// the second-highest. With only two neighbours both must hold it, and a restart goes by the higher.
Floor::Held Floor::held_by_neighbours(const LeadCaps& caps) const {
  Highest<std::int64_t, 3> highest(kUsualLeadSeconds);
  for (const std::int64_t cap : caps.neighbours_s) highest.add(cap);
  const auto liars = static_cast<std::size_t>(rules_.tolerated_faults);
  const std::size_t spare = caps.neighbours_s.size() > 2 * liars ? liars : 0;
  return {.safely = highest.without(liars + spare), .at_most = highest.without(spare)};
}

void Floor::review(Nanos lead, const LeadCaps& caps, Counter now) {
  // The margin gives the disk and the neighbours time to follow.
  const std::int64_t needed =
      std::clamp(divide_up(lead + lead / 4 + kSecond, kSecond), kUsualLeadSeconds, kMaxLeadSeconds);
  // A cap falls only once a neighbour that died under it has been overtaken.
  if (needed >= wanted_s_ || now - needed_at_ > (60 + 2 * wanted_s_) * kSecond) {
    wanted_s_ = needed;
    needed_at_ = now;
  }
  // A vehicle may have come among neighbours that would not hand its cap back.
  const Held held = held_by_neighbours(caps);
  if (std::ssize(caps.neighbours_s) > 2 * rules_.tolerated_faults)
    allowed_s_ = std::min(allowed_s_, held.at_most);
  allowed_s_ = std::min({wanted_s_, caps.saved_s, std::max(allowed_s_, held.safely)});
}

MeshTime Floor::last_possible(Interval<MeshTime> time_line, Nanos uptime, const LeadCaps& caps) const {
  const MeshTime at_start = time_line.latest - uptime + drift(uptime, widening_rate(rules_.ratings));
  return at_start + std::max(caps.saved_s, held_by_neighbours(caps).at_most) * kSecond;
}

}  // namespace meshtime
