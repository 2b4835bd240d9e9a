#include "inquiry/pairs/pair_book.h"

#include "device/evidence/trail.h"
#include "inquiry/pairs/borne_out.h"
#include "inquiry/pairs/ties.h"

namespace meshtime::inquiry {
namespace {

constexpr Nanos kBlock = 12 * kTrailGap;
constexpr std::size_t kBlocksKept = 4;
/// An excerpt holds the trails that are this near to its stamps, so it proves as much as its archive.
constexpr Nanos kFurthestTie = 58 * kSecond;

Member start_of(const Timing& timing) { return {timing.device, timing.answer.boot}; }

/// About when it was, on the scale by which trails are timed. Absent if its counter may not carry it.
std::optional<Nanos> trail_time(const Timing& timing) {
  const Answer& answer = timing.answer;
  const auto when = in_range(answer.group_interval) ? answer.group_interval : rough_interval(answer);
  if (!when || timing.in_doubt || timing.rewound || answer.reason == Reason::own_clock_fault ||
      answer.counter.ns < -kMaxCounter || answer.counter.ns > kMaxCounter)
    return std::nullopt;
  return when->middle().ns;
}

bool say_the_same(const LoggedLinks& one, const LoggedLinks& other) {
  const auto said = [](const LoggedLinks& trail) {
    const Answer& answer = trail.answer;
    return std::tie(trail.member, trail.counter, answer.era, answer.group, answer.interval,
                    answer.group_interval, answer.true_interval);
  };
  return said(one) == said(other) && std::ranges::is_permutation(one.links, other.links);
}

bool is_unbroken(const Timing& timing, Interval<Nanos> readings) {
  // A stretch ends at a trail, and another device's trail of that round is a moment away.
  return timing.unbroken &&
         timing.unbroken->widened(kSecond / 10).holds({{readings.earliest}, {readings.latest}});
}

}  // namespace

bool PairBook::moves(const Timing& timing) const {
  return roster_->entry(timing.device).value_or(RosterEntry{}).vehicle;
}

PairBook::Block& PairBook::block_at(Nanos time) { return blocks_[divide_down(time, kBlock)]; }

const LoggedLinks* PairBook::trail(StartTag start, RoundName round) {
  const auto [own, is_new] = block_at(round.first).trails.try_emplace(start.first);
  if (is_new) {
    const Nanos first = divide_down(round.first, kBlock) * kBlock;
    const Interval<Nanos> span{first, first + kBlock - 1};
    for (const LoggedLinks& each : source_(start.first, span)) {
      if (!span.contains(each.time)) continue;
      auto& kept =
          own->second.try_emplace({{each.time, each.dense}, boot_tag(each.member.boot)}, each).first->second;
      // Otherwise a later liar could put its own in the place of an honest one.
      if (kept && !say_the_same(*kept, each)) kept.reset();
    }
  }
  const auto found = own->second.find({round, start.second});
  return found == own->second.end() || !found->second ? nullptr : &*found->second;
}

std::optional<PairBook::Tie> PairBook::by_links(const Timing& ruler, const Timing& target, RoundName round) {
  if (trail(tag_of(start_of(target)), round) == nullptr) return std::nullopt;
  const auto lookup = [this, round](StartTag start) { return trail(start, round); };
  LinkSurvey& survey =
      block_at(round.first).surveys.try_emplace(round, roster_->rules(), lookup).first->second;
  const auto found = survey.tie({start_of(ruler), moves(ruler)}, {start_of(target), moves(target)});
  return found ? std::optional(Tie{found->tie, found->hops}) : std::nullopt;
}

std::optional<PairBook::Tie> PairBook::by_intervals(const Timing& ruler, const Timing& target,
                                                    RoundName round) {
  const LoggedLinks* from = trail(tag_of(start_of(ruler)), round);
  const LoggedLinks* to = trail(tag_of(start_of(target)), round);
  if (from == nullptr || to == nullptr || from->member != start_of(ruler) || to->member != start_of(target))
    return std::nullopt;
  const Ratings& ratings = roster_->rules().ratings;
  const auto times = [&](const Timing& timing, const LoggedLinks& own) {
    if (moves(timing) || roster_->rules().tolerated_faults == 0) return own.answer;
    return borne_out(
        own, [&](StartTag start) { return trail(start, round); }, ratings);
  };
  const auto apart = inquiry::compare({.device = 0, .answer = times(ruler, *from)},
                                      {.device = 1, .answer = times(target, *to)})
                         .gap;
  if (!apart || !Interval<Nanos>{-kSecond, kSecond}.holds(*apart)) return std::nullopt;
  const auto [least, most] =
      stretched(*apart, against_true_time(ratings, false).slope_ppb).widened(2 * ratings.tick_ns);
  return Tie{{to->counter, {from->counter + least, from->counter + most}}};
}

std::vector<PairBook::Tie> PairBook::ties_around(const Timing& ruler, const Timing& target, Nanos time) {
  std::vector<Tie> ties;
  const Nanos dense = divide_down(time, kDenseGap) * kDenseGap;
  for (const Nanos round : {dense, dense + kDenseGap}) {
    if (const auto tie = by_links(ruler, target, {round, true})) ties.push_back(*tie);
  }
  // A dense trail leaves out any link on which a counter has lately broken, so two in a row need no stretch.
  const auto surrounds = [](Interval<Nanos> span, const Timing& each) {
    return span.width() < 2 * kDenseGap && span.widened(kDenseGap).contains(each.answer.counter.ns);
  };
  if (ties.size() == 2 && ties[0].sample.x < ties[1].sample.x &&
      surrounds({ties[0].sample.x, ties[1].sample.x}, target) &&
      surrounds(ties[0].sample.y.hull(ties[1].sample.y), ruler))
    return ties;

  for (Nanos round = divide_up(time - kFurthestTie, kTrailGap) * kTrailGap; round <= time + kFurthestTie;
       round += kTrailGap) {
    auto tie =
        std::abs(round - time) <= 2 * kTrailGap ? by_links(ruler, target, {round, false}) : std::nullopt;
    if (const auto other = by_intervals(ruler, target, {round, false});
        other && (!tie || other->sample.y.width() < tie->sample.y.width()))
      tie = other;
    if (tie) ties.push_back(*tie);
  }
  std::erase_if(ties, [&](const Tie& tie) {
    return !is_unbroken(target, {tie.sample.x, tie.sample.x}) || !is_unbroken(ruler, tie.sample.y);
  });
  std::ranges::stable_sort(ties, {}, [](const Tie& tie) { return tie.sample.x; });
  return ties;
}

std::optional<TiedGap> PairBook::gap(const Timing& ruler, const Timing& target) {
  const std::vector<Tie> ties = ties_around(ruler, target, trail_time(target).value_or(0));
  if (ties.empty()) return std::nullopt;
  const Nanos reading = target.answer.counter.ns;
  TiedGap found{.trails = {ties.front().sample.x - reading, ties.back().sample.x - reading},
                .by_a_vehicle = moves(ruler) || moves(target)};
  std::vector<Sample> samples;
  for (const Tie& tie : ties) {
    samples.push_back(tie.sample);
    found.hops = std::max(found.hops, tie.hops);
  }
  const Ratings& ratings = roster_->rules().ratings;
  const Interval<Nanos> then =
      across_ties(samples, reading, between_devices(ratings, moves(ruler), moves(target)));
  if (then.width() < 0) return std::nullopt;
  // Each event came up to a tick after its reading.
  const Nanos from = ruler.answer.counter.ns;
  found.gap =
      stretched(Interval<Nanos>{then.earliest - from, then.latest - from}.widened(2 * ratings.tick_ns),
                against_true_time(ratings, false).slope_ppb);
  return Interval<Nanos>{-kMemory, kMemory}.holds(found.gap) ? std::optional(found) : std::nullopt;
}

Comparison PairBook::compare(const Timing& first, const Timing& second) {
  const auto from = trail_time(first);
  const auto to = trail_time(second);
  if (!from || !to || first.device == second.device || std::abs(*to - *from) > kMemory)
    return inquiry::compare(first, second);
  if (blocks_.size() > kBlocksKept)
    std::erase_if(blocks_,
                  [&](const auto& each) { return std::abs(each.first - divide_down(*to, kBlock)) > 1; });
  const auto by = [&](bool first_rules) {
    auto found = first_rules ? gap(first, second) : gap(second, first);
    if (found && !first_rules) found->gap = {-found->gap.latest, -found->gap.earliest};
    return found;
  };
  // Either may be the ruler, but only that one can do without trails of its own.
  auto found = by(first.device < second.device);
  if (!found || !found->trails.contains(0)) {
    if (const auto other = by(first.device > second.device);
        other && (!found || other->gap.width() < found->gap.width()))
      found = other;
  }
  return inquiry::compare(first, second, found);
}

Order PairBook::order(const Timing& first, const Timing& second) {
  const Order plain = inquiry::compare(first, second).order;
  return plain != Order::cannot_tell ? plain : compare(first, second).order;
}

}  // namespace meshtime::inquiry
