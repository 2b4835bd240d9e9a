#include "inquiry/pairs/link_survey.h"

#include <unordered_map>
#include <unordered_set>

#include "common/base/extremes.h"
#include "inquiry/order.h"

namespace meshtime::inquiry {
namespace {

constexpr std::size_t kDetour = 2;
constexpr std::size_t kMostPasses = 8;
constexpr Nanos kUnknown = std::numeric_limits<Nanos>::max();

/// The logger's counter when the other's was at its own trail, by the logger's link to it.
std::optional<Interval<Nanos>> reversed(const LoggedLinks& logger, const LoggedLinks& other,
                                        std::int64_t slope_ppb) {
  const auto link = logger.link_to(other);
  if (!link) return std::nullopt;
  const Interval<Nanos> later =
      stretched({other.counter - link->latest, other.counter - link->earliest}, slope_ppb);
  return Interval<Nanos>{logger.counter + later.earliest, logger.counter + later.latest};
}

/// Either end's account is right if both are sound, which is all that the rule asks of a link. So a device
/// that forges its journal cannot take a link outside what the other end logged.
Interval<Nanos> agreed(Interval<Nanos> one, Interval<Nanos> other) {
  if (!one.overlaps(other)) return one.hull(other);
  return {std::max(one.earliest, other.earliest), std::min(one.latest, other.latest)};
}

/// Lower edges are negated, so that on both sides less is tighter.
Nanos cost(Interval<Nanos> bounds, Side side) {
  return side == Side::lower ? -bounds.earliest : bounds.latest;
}

}  // namespace

/// The second-best rule with tips, as devices apply it, but with whole names for tags.
class LinkSurvey::Corridor {
 public:
  using Steps = std::vector<std::pair<std::size_t, Interval<Nanos>>>;
  struct Place {
    std::optional<Interval<Nanos>> direct;
    Steps steps;
    std::size_t liars = 0;
    bool takes_tips = true;
  };

  explicit Corridor(std::vector<Place> places) : places_(std::move(places)) {}

  // Every edge is right at every moment, so stopping early only claims less.
  Nanos solve(Side side, std::size_t target) {
    known_.assign(places_.size(), {});
    // The turn until which each place's last change is news to others.
    const std::size_t count = places_.size();
    std::vector<std::size_t> news(count, count);
    for (std::size_t turn = 0, end = count; turn < std::min(end, kMostPasses * count); ++turn) {
      const std::size_t each = turn % count;
      const auto has_news = [&](const auto& step) { return news[step.first] > turn; };
      if (turn >= count && std::ranges::none_of(places_[each].steps, has_news)) continue;
      const Known found = rule(places_[each], known_[each].edge, side);
      if (std::exchange(known_[each], found) != found) end = news[each] = turn + count + 1;
    }
    return known_[target].edge;
  }

  /// The best word along those steps, on the side that was last solved.
  [[nodiscard]] Nanos best(Side side, const Steps& steps) const {
    return rule({.steps = steps, .takes_tips = false}, kUnknown, side).edge;
  }

 private:
  using Word = std::pair<Nanos, std::size_t>;  ///< With its source.
  struct Known {
    Nanos edge = kUnknown;
    Word tip{kUnknown, 0};

    friend bool operator==(const Known&, const Known&) = default;
  };

  [[nodiscard]] Known rule(const Place& place, Nanos edge, Side side) const {
    Lowest<Word, 3> words({kUnknown, 0});
    for (const auto& [from, step] : place.steps) {
      if (known_[from].edge != kUnknown) words.add({known_[from].edge + cost(step, side), from});
    }
    const Word best = words.without(0);
    edge = std::min(
        {edge, words.without(place.liars).first, place.direct ? cost(*place.direct, side) : kUnknown});
    for (const auto& [from, step] : place.steps) {
      const Word tip = known_[from].tip;
      if (!place.takes_tips || tip.first == kUnknown || from == best.second || tip.second == best.second)
        continue;
      const Nanos tipped = std::max(best.first, tip.first + cost(step, side));
      const auto names_best = [&](const auto& each) { return each.first == best.second; };
      if (tipped < edge && std::ranges::any_of(places_[from].steps, names_best)) edge = tipped;
    }
    return {edge, best};
  }

  std::vector<Place> places_;
  std::vector<Known> known_;
};

LinkSurvey::LinkSurvey(const MineRules& rules, Lookup lookup)
    : liars_(static_cast<std::size_t>(rules.tolerated_faults)),
      slope_ppb_(between_devices(rules.ratings, false, false).slope_ppb),
      lookup_(std::move(lookup)) {}

std::size_t LinkSurvey::find(StartTag start) {
  const auto [found, is_new] = index_.try_emplace(start, nodes_.size());
  if (is_new) nodes_.push_back({start, lookup_(start)});
  return found->second;
}

// A link counts only if both ends logged it, or a liar from afar could second one nearby.
const std::vector<LinkSurvey::Step>& LinkSurvey::steps(std::size_t index) {
  Node& node = nodes_[index];
  if (node.steps) return *node.steps;
  std::vector<Step>& found = node.steps.emplace();
  if (node.trail == nullptr) return found;
  for (const DenseLink& link : node.trail->links) {
    const std::size_t from = find({link.device, link.start});
    nodes_[from].named_by.push_back(index);
    const LoggedLinks* other = nodes_[from].trail;
    if (other == nullptr || !node.trail->link_to(*other)) continue;
    const auto step = [&](Interval<Nanos> theirs) {
      const Nanos lead = other->counter - node.trail->counter;
      const auto [least, most] =
          stretched({theirs.earliest - other->counter, theirs.latest - other->counter}, slope_ppb_);
      return Interval<Nanos>{lead + least, lead + most};
    };
    found.push_back({from, step(link.theirs)});
    if (const auto back = reversed(*other, *node.trail, slope_ppb_)) {
      found.back().theirs = step(*back);
      found.back().agreed = step(agreed(link.theirs, *back));
    }
  }
  return found;
}

void LinkSurvey::Ball::reach(std::size_t node) {
  if (to(node) != UINT8_MAX) return;
  hops.resize(std::max(hops.size(), node + 1), UINT8_MAX);
  hops[node] = radius;
  frontier.push_back(node);
}

void LinkSurvey::grow(Ball& ball) {
  ++ball.radius;
  for (const std::size_t each : std::exchange(ball.frontier, {})) {
    for (const Step& step : steps(each)) {
      if (step.agreed || ball.radius == 1) ball.reach(step.from);
    }
  }
}

std::pair<std::vector<std::size_t>, std::size_t> LinkSurvey::between(std::size_t ruler, std::size_t target) {
  Ball& ball = balls_[target];
  ball.reach(target);
  std::vector<std::size_t> next;
  std::size_t hops = 0;
  for (;; grow(ball)) {
    // Anybody can claim to be beside the ruler, and so make the true ways look too long.
    next = steps(ruler).empty() ? nodes_[ruler].named_by : std::vector<std::size_t>();
    for (const Step& step : steps(ruler)) next.push_back(step.from);
    hops = kMostPairHops + 1;
    for (const std::size_t each : next) hops = std::min(hops, ball.to(each) + 1);
    if (ball.frontier.empty() || ball.radius >= hops + kDetour) break;
  }
  std::vector<std::size_t> found;
  std::unordered_set<std::size_t> seen{ruler};
  for (std::size_t away = 1; hops <= kMostPairHops && !next.empty(); ++away) {
    std::erase_if(next, [&](std::size_t each) {
      return away + ball.to(each) > hops + kDetour || !seen.insert(each).second;
    });
    std::ranges::sort(next, {}, [&](std::size_t each) { return nodes_[each].start; });
    for (const std::size_t each : std::exchange(next, {})) {
      found.push_back(each);
      for (const Step& step : steps(each)) {
        if (step.agreed) next.push_back(step.from);
      }
    }
  }
  if (!found.empty() && !seen.contains(target)) found.push_back(target);
  return {found, hops};
}

std::optional<Interval<Nanos>> LinkSurvey::direct(const Node& ruler, bool moves, const Node& node) const {
  if (ruler.trail != nullptr && !ruler.trail->links.empty() && !ruler.trail->link_to(node.start))
    return std::nullopt;
  const auto counter = moves && ruler.trail != nullptr ? reversed(*ruler.trail, *node.trail, slope_ppb_)
                                                       : node.trail->link_to(ruler.start);
  if (!counter) return std::nullopt;
  return Interval<Nanos>{counter->earliest - node.trail->counter, counter->latest - node.trail->counter};
}

std::optional<LinkSurvey::Found> LinkSurvey::tie(const End& ruler, const End& target) {
  const std::size_t origin = find(tag_of(ruler.start));
  const std::size_t end = find(tag_of(target.start));
  const LoggedLinks* trail = nodes_[end].trail;
  if (trail == nullptr || trail->member != target.start) return std::nullopt;
  const std::tuple ends(origin, ruler.moves, end, target.moves);
  if (!ties_.contains(ends)) ties_.emplace(ends, survey(origin, ruler.moves, end, target.moves));
  return ties_.at(ends);
}

std::optional<LinkSurvey::Found> LinkSurvey::survey(std::size_t origin, bool ruler_moves, std::size_t end,
                                                    bool target_moves) {
  const LoggedLinks* trail = nodes_[end].trail;
  const auto [nodes, hops] = between(origin, end);
  if (nodes.empty()) return std::nullopt;

  // The ruler's own accounts are words like any other's, and need seconding.
  std::unordered_map<std::size_t, std::size_t> place_of{{origin, 0}};
  for (const std::size_t each : nodes) place_of.emplace(each, place_of.size());
  std::vector<Corridor::Place> places{{.direct = Interval<Nanos>{}}};
  Corridor::Steps by_others;
  for (const std::size_t each : nodes) {
    const bool moves = each == end && target_moves;
    places.push_back(
        {direct(nodes_[origin], ruler_moves, nodes_[each]), {}, moves ? 2 * liars_ : liars_, !moves});
    places.back().steps.reserve(steps(each).size());
    for (const Step& step : steps(each)) {
      const auto used = each == end ? step.agreed.value_or(step.own) : step.agreed;
      const auto from = place_of.find(step.from);
      if (!used || from == place_of.end()) continue;
      places.back().steps.emplace_back(from->second, *used);
      if (each == end && step.theirs) by_others.emplace_back(from->second, *step.theirs);
    }
  }
  Corridor corridor(std::move(places));
  const auto edge = [&](Side side) {
    const Nanos own = corridor.solve(side, place_of.at(end));
    // If the target forged its trail then its neighbours did not, and the best of their accounts is right.
    return target_moves || liars_ == 0 ? own : std::max(own, corridor.best(side, by_others));
  };
  const Nanos lower = edge(Side::lower);
  const Nanos upper = edge(Side::upper);
  if (lower == kUnknown || upper == kUnknown || -lower > upper) return std::nullopt;
  return Found{{trail->counter, {trail->counter - lower, trail->counter + upper}}, hops};
}

}  // namespace meshtime::inquiry
