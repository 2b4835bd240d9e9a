#include "device/log/copies/far_holders.h"

#include <algorithm>

namespace meshtime {
namespace {

/// The rests between ways that are explored grow so slowly that an opening which is not told, as it follows
/// another within a minute, is still found in time.
constexpr Nanos kExploringSlowsBy = 2500 * kMillisecond;
constexpr int kEagerTurns = 8;
constexpr Nanos kExploreEveryOnMains = 25 * kSecond;
constexpr Nanos kExploreEveryOnBattery = 600 * kSecond;
/// A battery rests so many times as long for the sake of entries that an archive has.
constexpr Nanos kLeisure = 24;
constexpr Nanos kUsualHops = kDevicesInAFall / net::Surroundings::kLongestHop + 1;
constexpr Nanos kScoutsPatience = 30 * kSecond;
constexpr Nanos kFetchEveryOnBattery = 4 * kSecond;
/// A holder that keeps nothing is passed over for this long.
constexpr Nanos kUselessFor = 600 * kSecond;

/// Null unless a device at the end of a way that can be true has answered.
const Statement* said_at_the_end(const net::Heading& heading, const Replicator::Outcome& outcome) {
  if (outcome.statements.empty()) return nullptr;
  const Statement& said = outcome.statements[0];
  if (said.way.empty() || said.way.back() != said.signer || said.logs.size() != 1) return nullptr;
  const bool can_be =
      heading.follows_a_route()
          ? net::contains(heading.ahead, said.signer)
          : (heading.ahead.empty() || said.way[0] == heading.ahead[0]) && said.short_by <= heading.onward &&
                net::Surroundings::kLongestHop * said.way.size() + said.short_by >= heading.onward;
  return can_be ? &said : nullptr;
}

}  // namespace

void FarHolders::send(Replicator::Job job, std::optional<DeviceId> inward, std::function<void()> done) {
  const LogId log = job.log;
  for (const DeviceId distrusted : watch_.distrusted()) topology_.shun(distrusted, kUselessFor);
  std::optional<Topology::Leg> leg = topology_.next_leg(store_.state(log), job.owed, inward);
  if (!leg) {
    progress_.rest_until(context_.now + kSecond);
    done();
    return on_ended_();
  }
  job.heading = leg->heading;
  job.owed = std::move(leg->places);
  progress_.begin(job, kUsualHops, replicator_.calm_hop(), context_.now);
  replicator_.start(std::move(job), [this, log, heading = std::move(leg->heading),
                                     done = std::move(done)](const Replicator::Outcome& outcome) {
    progress_.on_ended();
    last_trip_ = outcome.round_trip;
    const Statement* said = conclude(heading, outcome);
    if (said != nullptr && note(log, heading, *said, outcome.sent)) {
      progress_.on_answer(context_.now);
      progress_.on_round_trip(outcome.round_trip);
    } else {
      progress_.on_failure(context_.now, context_.random);
      if (said != nullptr) topology_.pass_over(heading, said->signer, kUselessFor);
    }
    done();
    on_ended_();
  });
}

const Statement* FarHolders::conclude(const net::Heading& heading, const Replicator::Outcome& outcome) {
  const Statement* said = said_at_the_end(heading, outcome);
  const std::size_t gaps = topology_.gaps();
  said == nullptr ? topology_.note_failure(heading)
                  : topology_.note_end(heading, said->signer, said->short_by);
  // A new gap may be only a fade.
  if (topology_.gaps() > gaps) explored_ = std::min(explored_, kEagerTurns / 4);
  return said;
}

void FarHolders::ride_on(Replicator::Job& upload, DeviceId inward) {
  upload.heading.onward = topology_.onward(inward);
  upload.on_the_way = [this, heading = upload.heading, log = upload.log](const Replicator::Outcome& outcome) {
    if (const Statement* said = said_at_the_end(heading, outcome)) note(log, heading, *said, outcome.sent);
    on_ended_();
  };
}

bool FarHolders::note(const LogId& log, const net::Heading& heading, const Statement& said,
                      const RangeSet& sent) {
  const RangeSet kept = sent & said.logs[0].held;
  if (net::contains(watch_.distrusted(), said.signer) || kept != (sent & said.covers(log)) ||
      kept.empty() != sent.empty())
    return false;
  Copy end{
      said.signer, Copy::Kind::far, {}, said.way, topology_.short_by(heading, said.signer, said.short_by)};
  const LogState& before = store_.state(log);
  const Copy* known = find_copy(before.copies, end);
  const RangeSet held = said.logs[0].held | (known == nullptr ? RangeSet() : known->held - said.covers(log));
  const RangeSet clear = kept & ledger_.note_far_word(log, end.with(held));
  if (clear.empty()) return true;
  explored_ = 0;
  return true;
}

// Finding each sleeper awake takes about twice as long again as the hop itself.
Nanos FarHolders::queued() const {
  const Nanos trip = last_trip_ > 0 ? last_trip_ : progress_.round_trip();
  return std::max<Nanos>(0, trip - 3 * kUsualHops * replicator_.calm_hop());
}

void FarHolders::scout(const net::Heading& heading, bool asks_for_lists) {
  Replicator::Job job{.heading = heading,
                      .priority = Priority::health,
                      .log = {context_.self(), context_.boot()},
                      .patience = kScoutsPatience};
  if (asks_for_lists) {
    job.later =
        net::ask_for_lists(fetched_in_vain_ > 1 ? net::Path() : topology_.known_around(heading.ahead.back()));
    fetch_at_.clear();
  }
  replicator_.start(std::move(job), [this, heading, asks_for_lists](const Replicator::Outcome& outcome) {
    const Statement* said = said_at_the_end(heading, outcome);
    const bool is_news = asks_for_lists && said != nullptr && topology_.learn(said->later);
    // A route that was drawn on a worse map shows no gap by ending early.
    if (!is_news) conclude(heading, outcome);
    if (asks_for_lists) {
      fetched_in_vain_ = is_news ? 0 : fetched_in_vain_ + 1;
      const Nanos rest = fetched_in_vain_ == 0 ? 0
                                               : (context_.on_battery() ? kFetchEveryOnBattery : kSecond)
                                                     << std::min(fetched_in_vain_ - 1, 12);
      fetch_at_ = context_.now + std::min(rest, topology_.lists_last());
    }
    on_ended_();
  });
}

void FarHolders::fetch_lists() {
  if (!fetch_at_.due(context_.now) || !topology_.wants_lists()) return;
  auto heading =
      fetched_in_vain_ % 2 != 0 && topology_.gaps() > 0 ? topology_.way_to_explore() : std::nullopt;
  if (!heading) heading = topology_.way_to_lists(fetched_in_vain_ > 0);
  if (heading) scout(*heading, true);
}

// A proof can wait, and all around may want theirs at once.
void FarHolders::run() {
  if (context_.now < look_at_ || !fetch_at_.due(context_.now)) return;
  const auto awaits_proof = [](const auto& log) {
    const LogState& state = log.second;
    const RangeSet afar = held_once(state.copies, Copy::Kind::far);
    return !afar.empty() && !((afar & state.stored) - safely_archived(state.copies)).empty();
  };
  if (!replicator_.is_crowded() && std::ranges::any_of(store_.logs(), awaits_proof)) fetch_lists();
  if (context_.on_battery())
    look_at_ = context_.now + kFetchEveryOnBattery;
  else if (fetch_at_.is_set())
    look_at_ = context_.now + kSecond;
}

Uptime FarHolders::explore(bool pressing) {
  if (topology_.wants_lists()) {
    fetch_lists();
    if (fetched_in_vain_ < kEagerTurns / 2) return context_.now + kSecond;
  }
  const auto next = [&] {
    if (topology_.gaps() == 0) return explored_at_ + kExploreEveryOnBattery;
    // A question overtakes the records, so it must not take the air that they wait for.
    const bool is_busy = topology_.has_room() || replicator_.is_crowded();
    if (is_busy && context_.now < explored_at_ + kExploreEveryOnMains)
      return explored_at_ + kExploreEveryOnMains;
    const Nanos rest = explored_ * kExploringSlowsBy << std::clamp(explored_ - kEagerTurns, 0, 8);
    return explored_at_ + (context_.on_battery()
                               ? std::min(rest * (pressing ? 1 : kLeisure), kExploreEveryOnBattery)
                               : std::min(rest, kExploreEveryOnMains));
  };
  if (context_.now < next()) return next();
  if (const std::optional<net::Heading> heading = topology_.way_to_explore())
    scout(*heading, topology_.gaps() == 0);
  explored_ = std::min(explored_ + 1, 4 * kEagerTurns);
  explored_at_ = context_.now;
  return next();
}

void FarHolders::reopen(Uptime then) {
  explored_ = fetched_in_vain_ = 0;
  explored_at_ = then;
  if (fetch_at_.is_set()) fetch_at_.no_later_than(then);
  progress_.forgive(then);
  topology_.reopen();
}

}  // namespace meshtime
