#include "inquiry/round.h"

#include <cstdlib>
#include <queue>

namespace meshtime::inquiry {

Round::Round(const Archive& archive, const Member& start, Seq seq)
    : archive_(archive), verifier_(archive.roster()) {
  StoredRows volume = archive.volume(start.device);
  add(volume, start, seq);
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    for (std::size_t tie = 0; tie < nodes_[index].ties.size(); ++tie) follow(index, tie);
  }
}

std::optional<std::size_t> Round::add(Rows& volume, const Member& member, Seq seq) {
  const Roster& roster = *archive_.roster();
  const auto entry = volume.entry({member.device, member.boot, Stream::journal}, seq);
  const auto trail = entry && is_signed(verifier_, *entry) ? trail_in(*entry) : std::nullopt;
  const auto role = roster.entry(member.device);
  if (!trail || !role) return std::nullopt;

  Node node{member, seq, trail->answer.counter.ns, role->vehicle, role->anchor ? trail->pulse : std::nullopt};
  const Freedom freedom = between_devices(roster.rules().ratings, role->vehicle, false);
  std::set<DeviceId> named{member.device};
  for (const TrailLink& link : trail->links) {
    const auto other = roster.entry(link.neighbour.device);
    const Interval<Nanos> when = link.crossing.at(link.theirs, freedom);
    const bool sane = when.earliest >= -kMaxCounter && when.latest <= kMaxCounter && when.width() >= 0;
    if (sane && other && !other->vehicle && named.insert(link.neighbour.device).second)
      node.ties.push_back({link.neighbour, std::nullopt, link.theirs, when});
  }
  nodes_.push_back(std::move(node));
  return index_[{member.device, member.boot}] = nodes_.size() - 1;
}

/// Finds the neighbour's trail that is nearest to the tie.
void Round::follow(std::size_t index, std::size_t tie) {
  const Member neighbour = nodes_[index].ties[tie].neighbour;
  const Nanos theirs = nodes_[index].ties[tie].theirs;
  const auto [known, fresh] = index_.try_emplace({neighbour.device, neighbour.boot});
  if (fresh) {
    StoredRows volume = archive_.volume(neighbour.device);
    std::map<Nanos, Seq> by_distance;
    for (const Side side : {Side::lower, Side::upper}) {
      for (const auto& [counter, seq] : trails_beside(volume, neighbour, theirs, side, 1)) {
        if (counter >= theirs - kTrailGap && counter <= theirs + kTrailGap)
          by_distance.emplace(std::abs(counter - theirs), seq);
      }
    }
    if (!by_distance.empty()) add(volume, neighbour, by_distance.begin()->second);
  }
  nodes_[index].ties[tie].node = known->second;
  if (const auto node = known->second) nodes_[*node].heard_by.push_back(index);
}

bool Round::holds(const Member& member, Seq seq) const {
  const auto found = index_.find({member.device, member.boot});
  return found != index_.end() && found->second && nodes_[found->second.value_or(0)].seq == seq;
}

Round::Result Round::rule(const Node& node, const Solution& known, Viewpoint& view, std::size_t ruler) const {
  if (view.is_ruler(ruler, node.member)) return {.bounds = Interval<Nanos>{node.at, node.at}};
  view.vehicle = false;
  const Freedom theirs = view.freedom();
  view.vehicle = node.vehicle;
  std::vector<Reckoning> sources;
  std::vector<const Tie*> ties;
  for (const Tie& tie : node.ties) {
    // A member's counter is its ruler, so a link to it serves even if its disk is gone.
    const bool direct = view.is_ruler(ruler, tie.neighbour);
    Interval<Nanos> said{tie.theirs, tie.theirs};
    if (!direct) {
      const std::size_t from = tie.node.value_or(0);
      const auto& offered = known[from].offered;
      if (!tie.node || !offered) continue;
      said = carry(*offered, {nodes_[from].at, nodes_[from].at}, std::nullopt, tie.theirs, theirs);
    }
    sources.push_back({carry(said, tie.when, std::nullopt, node.at, view.freedom()), direct});
    ties.push_back(&tie);
  }
  if (node.pulse && !view.charter) {
    sources.push_back({carry(*node.pulse, std::nullopt, node.at, view)});
    ties.push_back(nullptr);
  }
  const auto lower = second_best(Side::lower, sources, view.vouches_needed());
  const auto upper = second_best(Side::upper, sources, view.vouches_needed());
  if (!lower || !upper || !RulerClaim::fits({lower->value, upper->value})) return {};
  const auto [second, by] = upper->sources;
  return {Interval<Nanos>{lower->value, upper->value}, std::nullopt, ties[by],
          second == by ? nullptr : ties[second]};
}

/// Settles the narrowest bound first, so that each rests only on settled ones and no echo can take part.
const Round::Solution& Round::solve(Viewpoint view, std::size_t ruler) {
  Solution& results = solutions_[{view.subject, ruler}];
  if (!results.empty()) return results;
  results.resize(nodes_.size());
  const auto has_feed = [&](std::size_t index) { return !view.charter && nodes_[index].pulse; };
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    if (!view.charter && node.pulse) results[index].offered = carry(*node.pulse, std::nullopt, node.at, view);
  }
  using Waiting = std::pair<Nanos, std::size_t>;
  std::priority_queue<Waiting, std::vector<Waiting>, std::greater<>> waiting;
  const auto reckon = [&](std::size_t index) {
    if (results[index].offered) return;
    results[index] = rule(nodes_[index], results, view, ruler);
    if (const auto& bounds = results[index].bounds) waiting.emplace(bounds->width(), index);
  };
  for (std::size_t index = 0; index < nodes_.size(); ++index) reckon(index);
  while (!waiting.empty()) {
    const std::size_t index = waiting.top().second;
    waiting.pop();
    if (results[index].offered || !results[index].bounds) continue;
    results[index].offered = results[index].bounds;
    for (const std::size_t hearer : nodes_[index].heard_by) reckon(hearer);
  }
  // A feed's device offers its pulse as one source among others, and needs a second for itself too.
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    if (has_feed(index)) results[index].bounds = rule(nodes_[index], results, view, ruler).bounds;
  }
  return results;
}

std::optional<Sample> Round::bounds(const Member& member, const Viewpoint& view, std::size_t ruler) {
  const auto index = index_[{member.device, member.boot}];
  const auto found = index ? solve(view, ruler)[*index].bounds : std::nullopt;
  if (!index || !found) return std::nullopt;
  return Sample{nodes_[*index].at, *found};
}

std::vector<Hop> Round::path(const Member& member, const Viewpoint& view, std::size_t ruler) {
  const Solution& results = solve(view, ruler);
  std::vector<Hop> hops;
  for (auto index = index_[{member.device, member.boot}]; index;) {
    const Result& result = results[*index];
    const Tie* by = result.by;
    hops.push_back({.device = nodes_[*index].member,
                    .half_width = result.offered.value_or(Interval<Nanos>{}).half_width(),
                    .link = by != nullptr ? by->when.half_width() : 0,
                    .feed = !view.charter && by == nullptr});
    if (result.second != nullptr) hops.back().second = result.second->neighbour.device;
    if (by != nullptr && !by->node) hops.push_back({by->neighbour});
    index = by != nullptr ? by->node : std::nullopt;
  }
  std::reverse(hops.begin(), hops.end());
  return hops;
}

}  // namespace meshtime::inquiry
