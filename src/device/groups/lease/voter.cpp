#include "device/groups/lease/voter.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxPledges = 8;
// A group founded on another device's memory of the time may be this much further off than its own.
constexpr Nanos kMemoriesDiffer = 50 * kMillisecond;
// After a term, it may be as far off as calendars are, which costs a margin for up to two hours.
constexpr Nanos kTerm = 100 * kSecond;
// Each further term without a pledge allows this many times more, as a wide time is better than none.
constexpr Nanos kGrowthInATerm = 10;

// Voters name a past instant by the group's time, had that run at the true rate until they vote.
Interval<MeshTime> named(Counter then, Interval<MeshTime> time, Counter now) {
  const Nanos ago = now - then;
  return Interval<MeshTime>{time.earliest - ago, time.latest - ago}.widened(drift(ago, kTimelinePpb) +
                                                                            kSecond);
}

}  // namespace

// What it forgot still binds a vote for any other group, until it has pledged afresh.
bool Voter::has_forgotten(GroupId group) const {
  const auto saved = forgotten_ ? forgotten_->saved : std::nullopt;
  return forgotten_ && !(saved && saved->group == group && saved->settled);
}

Interval<MeshTime> Voter::possible(const Band& band, Counter now) const {
  const Mark end{band.span.latest, band.last};
  return (now <= end.at ? band.at(now) : end.cone(now, rules_.ratings)).widened(band.last.width());
}

// A disk may be older than it seems. So the end is put no further back than the last lease can have been, by
// how wide mesh time has grown since.
void Voter::find_end(const Grounds& grounds, Counter now) {
  if (!forgotten_ || !forgotten_->saved || !forgotten_->saved->over_by || !grounds.mark) return;
  const Interval<MeshTime> time = grounds.mark->cone(now, rules_.ratings);
  const Nanos grown_for = std::min(time.half_width(), kMaxCounter / 8'000) * (kSecond / kTimelinePpb);
  const Nanos ago = std::clamp(time.earliest - *forgotten_->saved->over_by, -kMaxCounter / 4, grown_for);
  forgotten_->ended = std::min(forgotten_->ended, now - ago + drift(ago, 2 * widening_rate(rules_.ratings)));
}

// An era's first undertakings have no end, so their bounds run on at one measured rate, and those of two
// voters part without limit. A margin must cover that, but no better group could be founded.
Nanos Voter::parted_since_due(const Grounds& grounds, Counter now) const {
  if (!forgotten_ || !forgotten_->saved || !grounds.mark) return 0;
  const Undertaking& saved = *forgotten_->saved;
  if (saved.over_by || !saved.at) return 0;
  return std::min(drift(std::max<Nanos>(now - *saved.at - Undertaking::kLasts, 0), kTimelinePpb),
                  grounds.mark->cone(now, rules_.ratings).half_width());
}

// A margin allows for only the best of its bounds on what it forgot. Where those contradict each other it
// cannot tell which is wrong, so it counts as pledged to both.
void Voter::keep_both_sides(const Grounds& grounds, Counter now) {
  const std::vector<Band> bands = bounds_on_forgotten(grounds, now);
  if (bands.empty()) return;
  const Band behind =
      std::ranges::min(bands, {}, [&](const Band& each) { return possible(each, now).latest; });
  const Band ahead =
      std::ranges::max(bands, {}, [&](const Band& each) { return possible(each, now).earliest; });
  if (possible(ahead, now).earliest - possible(behind, now).latest <= kCalendarsDiffer) return;
  for (const Band& band : {behind, ahead}) pledges_.push_back({.course = band});
  forgotten_.reset();
}

// Granting any other time would only put a margin on every later lease.
bool Voter::rules_out(const Footing& group, const Grounds& grounds, Counter now) {
  const auto time = group.time(now);
  if (!time) return false;
  find_end(grounds, now);
  const bool second_term = refusal_ && refusal_->allowed > kCalendarsDiffer;
  if (second_term && has_forgotten(group.group())) keep_both_sides(grounds, now);
  std::vector<Interval<MeshTime>> held;
  if (has_forgotten(group.group())) {
    for (const Band& band : bounds_on_forgotten(grounds, now))
      held.push_back(possible(band, now).widened(parted_since_due(grounds, now)));
  }
  for (const Pledge& pledge : pledges_) {
    if (pledge.group != group.group()) held.push_back(possible(pledge.course, now));
  }
  Nanos allowed = kMemoriesDiffer;
  if (refusal_ && now - refusal_->since > kTerm) allowed = refusal_->allowed;
  if (std::ranges::all_of(held, [&](const auto& each) { return time->overlaps(each.widened(allowed)); }))
    return false;
  if (!refusal_) refusal_ = {now, now + kTerm, kCalendarsDiffer};
  if (now - refusal_->term_began > kTerm) {
    refusal_->allowed = std::min(refusal_->allowed * kGrowthInATerm, kMaxCounter / kGrowthInATerm);
    refusal_->term_began = now;
  }
  return true;
}

void Voter::forget(Counter now, const std::optional<Undertaking>& saved) {
  pledges_.clear();
  refusal_.reset();
  last_leased_.reset();
  last_exact_.reset();
  pledged_until_ = now + longest_lease(rules_) + kSecond;
  forgotten_ = {pledged_until_, saved};
}

// An exact lease was granted with every earlier one in view, so those that end within it are joined to it.
bool Voter::drop_overtaken(const Footing& group, Counter now) {
  const auto overtaken = [&](Counter ends) {
    const auto band = group.band({now, std::max(now, ends)});
    return band && ends <= now && group.lease(band->last).exact;
  };
  const auto time = group.time(now);
  if (const auto margin = time ? group.lease(*time).margin : std::nullopt; time && margin) {
    const Interval<MeshTime> bounds = time->widened(*margin);
    // Wider bounds than that would vouch for nothing until later.
    if (!last_leased_ ||
        bounds.half_width() <
            last_leased_->bounds.half_width() + drift(now - last_leased_->at, steering_limit(rules_.ratings)))
      last_leased_ = {now, bounds};
    if (*margin == 0) last_exact_ = {now, bounds};
  }
  const auto dropped = std::erase_if(pledges_, [&](const Pledge& pledge) {
    return pledge.group != group.group() && overtaken(pledge.course.span.latest);
  });
  if (!forgotten_ || !overtaken(forgotten_->ended)) return dropped > 0;
  forgotten_.reset();
  return true;
}

std::vector<Band> Voter::bounds_on_forgotten(const Grounds& grounds, Counter now) const {
  std::vector<Band> bands;
  if (!forgotten_) return bands;
  if (forgotten_->best) bands.push_back(*forgotten_->best);
  const Interval<Counter> span{std::min(now, forgotten_->ended), forgotten_->ended};
  if (const auto& saved = forgotten_->saved) {
    for (const auto& band : {saved->by_counter(span), saved->by_truth(span, grounds.truth.get(), now)}) {
      if (band) bands.push_back(*band);
    }
  }
  // Mesh time keeps every lease, so bounds on it will do as well.
  const Interval<Counter> ahead{now, std::max(now, forgotten_->ended)};
  if (grounds.mark) bands.push_back(grounds.mark->band(ahead, rules_.ratings));
  if (const auto band = grounds.group ? course_until(grounds.group, now, ahead.latest) : std::nullopt) {
    if (const auto margin = grounds.group.lease(band->first.hull(band->last)).margin)
      bands.push_back(band->widened(*margin));
  }
  return bands;
}

Obstacle Voter::weigh_forgotten(Grant& grant, const Footing& group, const Grounds& grounds, Counter now) {
  const bool unanchored = forgotten_ && forgotten_->saved && forgotten_->saved->unanchored;
  std::optional<Grant> best;
  for (const Band& band : bounds_on_forgotten(grounds, now)) {
    const auto terms =
        terms_after({.course = band, .unanchored = unanchored}, group, grounds.truth.get(), now);
    if (terms &&
        (!best || std::pair(terms->exact_from, terms->margin) < std::pair(best->exact_from, best->margin))) {
      best = terms;
      if (forgotten_) forgotten_->best = band;
    }
  }
  if (!best) return Obstacle::earlier_time_unknown;
  best->until = grant.until;
  grant = stricter(grant, *best);
  return Obstacle::none;
}

Offer Voter::consider(const Footing& group, MeshTime until, const Grounds& grounds, bool history,
                      Counter now) {
  const auto time = group.time(now);
  const Nanos left = time ? until - time->earliest : 0;
  const auto course =
      left > 0 && left <= longest_lease(rules_)
          ? course_until(group, now, now + left + drift(left, 2 * widening_rate(rules_.ratings)))
          : std::nullopt;
  if (!time || !course) return {Obstacle::other_time};
  if (forgotten_ && !forgotten_->saved && !history) forgotten_.reset();
  drop_overtaken(group, now);
  if (rules_out(group, grounds, now)) return {Obstacle::other_time};
  const bool forgot = has_forgotten(group.group());

  Offer offer{.grant = {.until = until, .exact_from = {}},
              .pledge = {group.group(), until, *course, group.promises_no_anchor({time->earliest, until})}};
  std::size_t binding = forgot ? 1 : 0;
  Counter bound_until{-kMaxCounter};
  if (forgot) offer.obstacle = weigh_forgotten(offer.grant, group, grounds, now);
  if (!offer.settled() && forgotten_) bound_until = forgotten_->ended;
  for (const Pledge& earlier : pledges_) {
    if (earlier.group == group.group()) continue;
    auto terms = terms_after(earlier, group, grounds.truth.get(), now);
    if (!terms) return {Obstacle::other_time};
    if (terms->exact_from == MeshTime{}) continue;
    terms->until = until;
    offer.grant = stricter(offer.grant, *terms);
    if (earlier.group != 0 && earlier.group == group.datum->charter.parent)
      offer.parent_until = earlier.until;
    bound_until = std::max(bound_until, earlier.course.span.latest);
    ++binding;
  }
  if (binding > 1) offer.parent_until.reset();
  if (binding >= kMaxPledges) offer.obstacle = Obstacle::other_time;
  if (grounds.mark) offer.over_by = grounds.mark->cone(course->span.latest, rules_.ratings).latest;
  if (!offer.settled() && bound_until < now) offer.earlier.bind_until = named(bound_until, *time, now).latest;
  for (const auto& seen : {last_leased_, last_exact_}) {
    if (const auto joined = seen ? joined_until(*seen, group, grounds.truth.get(), now) : std::nullopt)
      offer.earlier.joined_until =
          std::max(offer.earlier.joined_until, {named(*joined, *time, now).earliest});
  }
  return offer.obstacle == Obstacle::none ? offer : Offer{offer.obstacle};
}

void Voter::pledge(const Offer& offer) {
  // Whatever can be reached from a time that needed no margin can be reached from all before it.
  if (offer.settled()) {
    forgotten_.reset();
    refusal_.reset();
  }
  if (refusal_) refusal_->term_began = std::max(refusal_->term_began, offer.pledge.course.span.earliest);
  std::erase_if(pledges_,
                [&](const Pledge& pledge) { return offer.settled() || pledge.group == offer.pledge.group; });
  pledges_.push_back(offer.pledge);
  pledged_until_ = std::max(pledged_until_, offer.pledge.course.span.latest);
}

}  // namespace meshtime
