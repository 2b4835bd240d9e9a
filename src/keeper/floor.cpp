#include "keeper/floor.h"

#include "survey/timeline.h"

namespace meshtime {

// The highest cap that one liar cannot have made up.
std::int64_t Floor::held_by_neighbours(const Neighbourhood& neighbourhood, Counter now) const {
  std::array<std::int64_t, 2> highest{};
  for (const auto& neighbour : neighbourhood.all()) {
    if (!neighbourhood.live(*neighbour, now)) continue;
    const std::int64_t cap = neighbour->standing().lead_s;
    highest = {std::max(highest[0], cap), std::max(highest[1], std::min(highest[0], cap))};
  }
  return std::max(kUsualLeadSeconds, highest[static_cast<std::size_t>(rules_.tolerated_faults)]);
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
  allowed_s_ = std::min({wanted_s_, saved_s_, std::max(allowed_s_, held_by_neighbours(neighbourhood, now))});
}

MeshTime Floor::last_possible(Interval<MeshTime> time_line, Nanos uptime, const Neighbourhood& neighbourhood,
                              Counter now) const {
  const MeshTime at_start = time_line.latest - uptime + drift(uptime, widening_rate(rules_.ratings));
  return at_start + std::max(saved_s_, held_by_neighbours(neighbourhood, now)) * kSecond;
}

}  // namespace meshtime
