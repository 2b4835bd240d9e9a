#include "device/groups/passed_marks.h"

#include <cstdlib>

#include "common/base/extremes.h"

namespace meshtime {
namespace {

/// The edges of some bounds, of which the tightest few may be wrong.
class Edges {
 public:
  void add(Interval<MeshTime> bounds) {
    earliest_.add(bounds.earliest);
    latest_.add(bounds.latest);
  }
  [[nodiscard]] std::optional<Interval<MeshTime>> without(std::size_t wrong) const {
    const Interval<MeshTime> bounds{earliest_.without(wrong), latest_.without(wrong)};
    const bool usable = bounds.latest != MeshTime::never() && bounds.earliest <= bounds.latest &&
                        bounds.earliest > bounds.latest - kMaxCounter / 2;
    return usable ? std::optional(bounds) : std::nullopt;
  }

 private:
  Highest<MeshTime, 3> earliest_{{-kMaxTime}};
  Lowest<MeshTime, 3> latest_{MeshTime::never()};
};

// What a neighbour has lately told, carried to now through the link.
std::optional<Interval<MeshTime>> told_by(const Peer& peer, const Situation& situation) {
  const Counter now = situation.now;
  const auto& told = peer.position.mine_wide;
  if (!told || now - peer.heard > std::min(kTipWindow, bounds_count_for(Pace(situation.rules()).period)))
    return std::nullopt;
  const Neighbour* neighbour = situation.neighbourhood->find(peer.member.device);
  // It has a `link_width` only while it is a source.
  if (neighbour == nullptr || neighbour->member() != peer.member || !neighbour->link_width ||
      neighbour->flag || std::abs(told->at.ns - neighbour->claim().at) > kTipWindow)
    return std::nullopt;
  const auto crossing = neighbour->link.crossing(told->at.ns);
  if (!crossing) return std::nullopt;
  const Interval<Nanos> when = crossing->at(told->at.ns, neighbour->link.freedom());
  if (when.earliest < now.ns - kSourceWindow || when.latest > now.ns + kSecond) return std::nullopt;
  const Ratings& ratings = situation.rules().ratings;
  return Interval<MeshTime>{Mark{{when.latest}, told->bounds}.cone(now, ratings).earliest,
                            Mark{{when.earliest}, told->bounds}.cone(now, ratings).latest};
}

}  // namespace

std::optional<ToldMark> mark_to_tell(const Situation& situation) {
  const auto& view = situation.followed;
  const auto& proven = situation.grounds->mark;
  const auto& mark = proven ? proven : situation.carried;
  if (!mark || !view || view->leased() || view->summary.obstacle < Obstacle::earlier_time_unknown)
    return std::nullopt;
  return ToldMark{situation.now, mark->cone(situation.now, situation.rules().ratings), !proven};
}

std::optional<Interval<MeshTime>> neighbours_mine_wide(const Situation& situation) {
  // A vehicle's neighbours need not be each other's, and it has the members' word.
  const auto own = situation.roster->entry(situation.self.device);
  if (!own || own->vehicle) return std::nullopt;
  Edges proven;
  Edges all;
  for (const Peer& peer : situation.peers->all()) {
    const auto bounds = told_by(peer, situation);
    if (!bounds) continue;
    all.add(*bounds);
    if (peer.position.mine_wide && !peer.position.mine_wide->carried) proven.add(*bounds);
  }
  if (const auto bounds = proven.without(situation.liars())) return bounds;
  // Besides a liar, one may have gone by a wrong calendar.
  return all.without(2 * situation.liars());
}

}  // namespace meshtime
