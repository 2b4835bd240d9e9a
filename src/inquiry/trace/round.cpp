#include "inquiry/trace/round.h"

#include <queue>

namespace meshtime::inquiry {

Round::Round(const std::vector<SignedTrail>& trails, const Roster& roster)
    : rules_(roster.rules()), size_(trails.size()) {
  for (const SignedTrail& trail : trails)
    add({trail.member, trail.answer.counter.ns, trail.vehicle, trail.answer, trail.pulse});
  for (std::size_t index = 0; index < trails.size(); ++index) {
    for (const TrailLink& link : trails[index].links) {
      auto other = find(link.neighbour);
      if (!other)
        other = add({link.neighbour, 0, roster.entry(link.neighbour.device).value_or(RosterEntry{}).vehicle});
      const Interval<Nanos> theirs{link.theirs, link.theirs};
      tie(index, {*other, theirs, link.when});
      if (!nodes_[*other].answer) tie(*other, {index, link.when, theirs});
    }
  }
  for (Node& rebuilt : std::span(nodes_).subspan(size_)) centre(rebuilt);
}

std::optional<std::size_t> Round::find(const Member& member) const {
  const auto found = index_.find({member.device, member.boot});
  return found == index_.end() ? std::nullopt : std::optional(found->second);
}

std::size_t Round::add(Node node) {
  index_[{node.member.device, node.member.boot}] = nodes_.size();
  nodes_.push_back(std::move(node));
  return nodes_.size() - 1;
}

/// A vehicle never vouches, and no device does so twice.
void Round::tie(std::size_t index, const Tie& tie) {
  Node& source = nodes_[tie.node];
  std::vector<Tie>& ties = nodes_[index].ties;
  const auto same = [&](const Tie& other) {
    return nodes_[other.node].member.device == source.member.device;
  };
  if (source.vehicle || std::any_of(ties.begin(), ties.end(), same)) return;
  ties.push_back(tie);
  source.heard_by.push_back(index);
}

/// Puts a device with no trail at the middling one of the readings that its neighbours logged.
void Round::centre(Node& rebuilt) {
  std::vector<Nanos> readings(rebuilt.ties.size());
  std::transform(rebuilt.ties.begin(), rebuilt.ties.end(), readings.begin(),
                 [](const Tie& tie) { return tie.when.earliest; });
  std::sort(readings.begin(), readings.end());
  if (!readings.empty()) rebuilt.at = readings[readings.size() / 2];
}

std::optional<Answer> Round::answer_of(const Member& member) const {
  const auto index = find(member);
  return index ? nodes_[*index].answer : std::nullopt;
}

Interval<Nanos> Round::own_feed(const Node& node) const {
  const Pulse pulse = node.pulse.value_or(Pulse{});
  return carry(pulse.time, {pulse.reading, pulse.reading + rules_.ratings.tick_ns}, std::nullopt, node.at,
               against_true_time(rules_.ratings, node.vehicle));
}

Round::Result Round::rule(const Node& node, const Solution& known, const Origin& origin,
                          std::size_t ruler) const {
  if (origin.is_ruler(ruler, node.member)) return {.bounds = Interval<Nanos>{node.at, node.at}};
  const Freedom fixed = origin.freedom(rules_.ratings, false);
  std::vector<Reckoning> sources;
  std::vector<const Tie*> ties;
  for (const Tie& tie : node.ties) {
    const Node& source = nodes_[tie.node];
    const bool direct = origin.is_ruler(ruler, source.member);
    Interval<Nanos> said = tie.theirs;
    if (!direct) {
      const auto& offered = known[tie.node].offered;
      if (!offered) continue;
      const auto at = [&](Nanos x) {
        return carry(*offered, {source.at, source.at}, std::nullopt, x, fixed);
      };
      said = {at(tie.theirs.earliest).earliest, at(tie.theirs.latest).latest};
    }
    sources.push_back(
        {carry(said, tie.when, std::nullopt, node.at, origin.freedom(rules_.ratings, node.vehicle)), direct});
    ties.push_back(&tie);
  }
  if (node.pulse && origin.members.empty()) {
    sources.push_back({own_feed(node)});
    ties.push_back(nullptr);
  }
  const auto needed = static_cast<std::size_t>(rules_.tolerated_faults) + 1;
  const auto lower = second_best(Side::lower, sources, needed);
  const auto upper = second_best(Side::upper, sources, needed);
  if (!lower || !upper || !RulerClaim::fits({lower->value, upper->value})) return {};
  const auto [second, by] = upper->sources;
  return {Interval<Nanos>{lower->value, upper->value}, std::nullopt, ties[by],
          second == by ? nullptr : ties[second]};
}

/// Settles the narrowest bound first, so that each rests only on settled ones and no echo can take part.
void Round::spread(Solution& results, const Origin& origin, std::size_t ruler) const {
  using Waiting = std::pair<Nanos, std::size_t>;
  std::priority_queue<Waiting, std::vector<Waiting>, std::greater<>> waiting;
  const auto reckon = [&](std::size_t index) {
    if (results[index].offered) return;
    results[index] = rule(nodes_[index], results, origin, ruler);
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
}

const Round::Solution& Round::solve(const Origin& origin, std::size_t ruler) {
  Solution& results = solutions_[{origin.group, ruler}];
  if (!results.empty()) return results;
  results.resize(nodes_.size());
  const auto has_feed = [&](std::size_t index) { return origin.members.empty() && nodes_[index].pulse; };
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    if (has_feed(index)) results[index].offered = own_feed(nodes_[index]);
  }
  spread(results, origin, ruler);
  // A feed's device offers its pulse as one source among others, and needs a second for itself too.
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    if (has_feed(index)) results[index].bounds = rule(nodes_[index], results, origin, ruler).bounds;
  }
  return results;
}

std::optional<Sample> Round::bounds(const Member& member, const Origin& origin, std::size_t ruler) {
  const auto index = find(member);
  const auto found = index ? solve(origin, ruler)[*index].bounds : std::nullopt;
  if (!index || !found) return std::nullopt;
  return Sample{nodes_[*index].at, *found};
}

std::optional<Sample> Round::bounds_since(Round& earlier, const Member& member, const Origin& origin,
                                          std::size_t ruler) const {
  const auto index = find(member);
  if (!index) return std::nullopt;
  Solution results(nodes_.size());
  for (std::size_t each = 0; each < nodes_.size(); ++each) {
    const Node& node = nodes_[each];
    if (const auto then = each == *index ? std::nullopt : earlier.bounds(node.member, origin, ruler))
      results[each].offered = carry(then->y, {then->x, then->x}, std::nullopt, node.at,
                                    origin.freedom(rules_.ratings, node.vehicle));
  }
  spread(results, origin, ruler);
  const auto& found = results[*index].bounds;
  return found ? std::optional(Sample{nodes_[*index].at, *found}) : std::nullopt;
}

std::vector<Hop> Round::path(const Member& member, const Origin& origin, std::size_t ruler) {
  const Solution& results = solve(origin, ruler);
  std::vector<Hop> hops;
  for (auto index = find(member); index && hops.size() < nodes_.size();) {
    const Result& result = results[*index];
    const Tie* by = result.by;
    hops.push_back({.device = nodes_[*index].member,
                    .half_width = result.offered.value_or(Interval<Nanos>{}).half_width(),
                    .link = by != nullptr ? by->when.half_width() + by->theirs.half_width() : 0,
                    .feed = origin.members.empty() && by == nullptr,
                    .rebuilt = !nodes_[*index].answer});
    if (result.second != nullptr) hops.back().second = nodes_[result.second->node].member.device;
    index = by != nullptr ? std::optional(by->node) : std::nullopt;
  }
  std::reverse(hops.begin(), hops.end());
  return hops;
}

}  // namespace meshtime::inquiry
