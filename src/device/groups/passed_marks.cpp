#include "device/groups/passed_marks.h"

#include <cstdlib>

#include "common/base/extremes.h"

namespace meshtime {

std::optional<ToldMark> mark_to_tell(const Situation& situation) {
  const auto& view = situation.followed;
  const auto& mark = situation.grounds->mark;
  if (!mark || !view || view->leased() || view->summary.obstacle < Obstacle::earlier_time_unknown)
    return std::nullopt;
  return ToldMark{situation.now, mark->cone(situation.now, situation.rules().ratings)};
}

std::optional<Interval<MeshTime>> neighbours_mine_wide(const Situation& situation) {
  const Counter now = situation.now;
  // A vehicle's neighbours need not be each other's, and it has the members' word.
  const auto own = situation.roster->entry(situation.self.device);
  if (!own || own->vehicle) return std::nullopt;
  Highest<MeshTime> earliest({-kMaxTime});
  Lowest<MeshTime> latest(MeshTime::never());
  for (const Peer& peer : situation.peers->all()) {
    const auto& told = peer.position.mine_wide;
    const Neighbour* neighbour = told ? situation.neighbourhood->find(peer.member.device) : nullptr;
    // It has a `link_width` only while it is a source.
    if (!told || neighbour == nullptr || neighbour->member() != peer.member || !neighbour->link_width ||
        neighbour->flag || now - peer.heard > kTipWindow ||
        std::abs(told->at.ns - neighbour->claim().at) > kTipWindow)
      continue;
    const auto crossing = neighbour->link.crossing(told->at.ns);
    if (!crossing) continue;
    const Interval<Nanos> when = crossing->at(told->at.ns, neighbour->link.freedom());
    if (when.earliest < now.ns - kSourceWindow || when.latest > now.ns + kSecond) continue;
    const Ratings& ratings = situation.rules().ratings;
    earliest.add(Mark{{when.latest}, told->bounds}.cone(now, ratings).earliest);
    latest.add(Mark{{when.earliest}, told->bounds}.cone(now, ratings).latest);
  }
  const Interval<MeshTime> bounds{earliest.without(situation.liars()), latest.without(situation.liars())};
  if (bounds.latest == MeshTime::never() || bounds.earliest > bounds.latest ||
      bounds.width() > kMaxCounter / 2)
    return std::nullopt;
  return bounds;
}

}  // namespace meshtime
