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
constexpr Nanos kAnswerLasts = kClearWithin / 4;
constexpr Nanos kUsualHops = FarWays::kDistance / net::Surroundings::kLongestHop + 1;

}  // namespace

RangeSet FarHolders::hemmed_in(const LogId& log, const RangeSet& places) const {
  const LogState& state = store_.state(log);
  const bool was_enclosed =
      log.boot != context_.boot() && std::ranges::any_of(state.copies, &Copy::stopped_short);
  // A short copy adds little to an archive's.
  const RangeSet spared = ways_.is_enclosed().value_or(was_enclosed) ? places & state.archived() : RangeSet();
  return surroundings_.knows_places() ? spared | ways_.share_out(state, places).hemmed_in : spared;
}

RangeSet FarHolders::refuted(const LogState& state) const {
  RangeSet places = state.far & state.stored & held_once(state.copies, Copy::Kind::far);
  for (const Copy& one : state.copies) {
    for (const Copy& other : state.copies) {
      if (one.kind != Copy::Kind::far || other.kind != Copy::Kind::far) continue;
      const RangeSet shared = places & one.held & other.held;
      if (!shared.empty() && !poles_.too_near(one.device, &one == &other ? start_of(one.way) : other.device))
        places = places - shared;
    }
  }
  return places;
}

DeviceId FarHolders::start_of(const net::Path& way) const {
  const DeviceId self = context_.self();
  return !way.empty() && (moves() || context_.roster().links(self).empty()) ? way[0] : self;
}

void FarHolders::send(Replicator::Job job, std::optional<DeviceId> inward, std::function<void()> done) {
  FarWays::Shares shares =
      ways_.share_out(store_.state(job.log), job.owed, progress_.failures() == 0 ? inward : std::nullopt);
  if (shares.legs.empty()) shares = ways_.share_out(store_.state(job.log), job.owed);
  // The job before it may have found a gap just now, which hems these entries in.
  if (shares.legs.empty()) return review_poles(poles_.gaps(), false, done);
  const Way way = shares.legs[0].way;
  job.owed = std::move(shares.legs[0].places);
  if (way.pole) {
    const std::size_t gaps = poles_.gaps();
    const std::optional<Poles::Route> route = poles_.route_to(*way.pole);
    return route ? send_on_route(std::move(job), *route, way.pole, std::move(done))
                 : review_poles(gaps, true, done);
  }
  if (!moves()) return send_along(std::move(job), way, std::move(done));
  // A vehicle may drive up to its far holder, so it first leaves a copy where the way begins.
  job.heading = {net::Heading::Rule::away, {way.first_hop}};
  progress_.begin(job, 1, replicator_.calm_hop(), context_.now);
  replicator_.start(job, [this, job, way,
                          done = std::move(done)](const Replicator::Outcome& outcome) mutable {
    progress_.on_ended();
    const Statement* said = outcome.by(way.first_hop);
    job.owed = said != nullptr && said->logs.size() == 1 ? outcome.sent & said->logs[0].held : RangeSet();
    job.owed.empty() ? conclude(way, std::nullopt, done) : send_along(std::move(job), way, std::move(done));
  });
}

void FarHolders::send_along(Replicator::Job job, Way way, std::function<void()> done) {
  const std::size_t onward = ways_.onward(way.first_hop);
  job.heading = {net::Heading::Rule::away, ways_.start_of(way), 0, onward, {way.detour}};
  job.patience = 0;
  progress_.begin(job, kUsualHops, replicator_.calm_hop(), context_.now);
  const LogId log = job.log;
  replicator_.start(
      std::move(job), [this, log, way, onward, done = std::move(done)](const Replicator::Outcome& outcome) {
        const bool came_this_way = !outcome.statements.empty() && !outcome.statements[0].way.empty() &&
                                   outcome.statements[0].way[0] == way.first_hop;
        const auto end = came_this_way ? note(log, outcome, onward) : std::nullopt;
        progress_.on_ended();
        if (end && !outcome.sent.empty()) progress_.on_round_trip(outcome.round_trip);
        conclude(way, end, done);
      });
}

void FarHolders::send_on_route(Replicator::Job job, const Poles::Route& route, std::optional<DeviceId> pole,
                               std::function<void()> done) {
  job.heading = {.rule = net::Heading::Rule::away, .ahead = route.devices, .lane = {route.lane}};
  progress_.begin(job, kUsualHops, replicator_.calm_hop(), context_.now);
  const LogId log = job.log;
  replicator_.start(
      std::move(job), [this, log, route, pole, done = std::move(done)](const Replicator::Outcome& outcome) {
        const bool is_on_it =
            !outcome.statements.empty() && net::contains(route.devices, outcome.statements[0].signer);
        const auto end = is_on_it ? note(log, outcome, 0) : std::nullopt;
        progress_.on_ended();
        if (end && !outcome.sent.empty()) progress_.on_round_trip(outcome.round_trip);
        end ? progress_.on_answer(context_.now) : progress_.on_failure(context_.now, context_.random);
        const std::size_t gaps = poles_.gaps();
        const bool had_poles = !poles_.all().empty();
        poles_.learn(route, pole, end ? std::optional(end->device) : std::nullopt);
        review_poles(gaps, had_poles, done);
      });
}

void FarHolders::review_poles(std::size_t gaps_before, bool had_poles, const std::function<void()>& done) {
  // A new gap may be only a fade.
  if (poles_.gaps() > gaps_before) explored_ = std::min(explored_, kEagerTurns / 4);
  // With no new gap to show why, nothing may rest on the old ends.
  if (had_poles && poles_.all().empty() && poles_.gaps() <= gaps_before && poles_.gaps() < Poles::kMaxGaps)
    ways_.forget();
  if (done) done();
  on_ended_();
}

void FarHolders::conclude(Way way, const std::optional<Copy>& end, const std::function<void()>& done) {
  end ? progress_.on_answer(context_.now) : progress_.on_failure(context_.now, context_.random);
  const std::size_t before = ways_.span();
  ways_.learn(way, end);
  // Where the ends are changing, a better one may be near.
  if (ways_.span() != before && ways_.is_nearly_enough() && !moves())
    explored_ = std::min(explored_, kEagerTurns / 2);
  if (ways_.span() > before + net::Surroundings::kLongestHop && !moves()) explored_ = 0;
  if (done && moves() && ways_.is_enclosed() == true && ways_.is_nearly_enough()) explored_ = 0;
  if (done) done();
  on_ended_();
}

// Finding each sleeper awake takes about twice as long again as the hop itself.
Nanos FarHolders::queued() const {
  return std::max<Nanos>(0, progress_.round_trip() - 3 * kUsualHops * replicator_.calm_hop());
}

Uptime FarHolders::explore(const LogId& log, bool pressing) {
  // After a start or a freeze, anything may have changed.
  if (!surroundings_.knows_places()) {
    explored_ = 0;
    return context_.now + kExploringSlowsBy;
  }
  const auto next = [&] {
    if (poles_.seem_enough() && poles_.gaps() == 0) return explored_at_ + kExploreEveryOnBattery;
    // A question overtakes the records, so it must not take the air that they wait for.
    const bool is_busy = poles_.seem_enough() || replicator_.is_crowded() ||
                         (context_.on_battery() && progress_.silence(context_.now) > 0);
    if (is_busy && context_.now < explored_at_ + kExploreEveryOnMains)
      return explored_at_ + kExploreEveryOnMains;
    // What a vehicle learns of one side is soon stale, so the other follows at once.
    if (moves() && explored_ % 2 != 0) return explored_at_ + kSecond;
    const Nanos rest = explored_ * kExploringSlowsBy << std::clamp(explored_ - kEagerTurns, 0, 8);
    return explored_at_ + (context_.on_battery()
                               ? std::min(rest * (pressing ? 1 : kLeisure), kExploreEveryOnBattery)
                               : std::min(rest, kExploreEveryOnMains));
  };
  if (context_.now < next()) return next();
  // The survey may be out of date, so relays also seek ways by themselves.
  if (const std::optional<Poles::Route> route = explored_ % 3 == 2 ? std::nullopt : poles_.probe())
    send_on_route({.priority = Priority::health, .log = log}, *route, std::nullopt, {});
  else if (const std::optional<Way> way = ways_.to_explore(explored_))
    send_along({.priority = Priority::health, .log = log}, *way, {});
  explored_ += explored_ < 4 * kEagerTurns ? 1 : 1 - kEagerTurns;
  explored_at_ = context_.now;
  return next();
}

void FarHolders::reopen(Uptime then) {
  explored_ = 0;
  explored_at_ = then;
  progress_.forgive(then);
  poles_.reopen();
}

void FarHolders::ride_on(Replicator::Job& upload, DeviceId inward) {
  if (moves()) return;
  const std::size_t onward = upload.heading.onward = ways_.onward(inward);
  upload.on_the_way = [this, onward, log = upload.log](const Replicator::Outcome& outcome) {
    note(log, outcome, onward);
    on_ended_();
  };
}

std::size_t FarHolders::short_by(const Statement& said, std::size_t onward) const {
  const std::size_t whole = ways_.whole_distance();
  if (onward == 0) return poles_.are(said.signer, said.signer) ? 0 : whole;
  if (said.short_by > 0) return said.short_by + std::max(whole, onward) - onward;
  // Relays reckon the length of their way, which a loop makes longer than the distance.
  return whole - poles_.too_near(start_of(said.way), said.signer).value_or(whole);
}

std::optional<Copy> FarHolders::note(const LogId& log, const Replicator::Outcome& outcome,
                                     std::size_t onward) {
  if (outcome.statements.empty()) return std::nullopt;
  const Statement& said = outcome.statements[0];
  const bool far_enough = !said.way.empty() && said.way.back() == said.signer &&
                          net::Surroundings::kLongestHop * said.way.size() + said.short_by >= onward &&
                          said.short_by <= onward;
  if (!far_enough || watch_.is_distrusted(said.signer) || said.logs.size() != 1) return std::nullopt;
  const RangeSet kept = outcome.sent & said.logs[0].held;
  if (kept != (outcome.sent & said.covers(log)) || kept.empty() != outcome.sent.empty()) return std::nullopt;

  Copy end{said.signer, Copy::Kind::far, {}, said.way, short_by(said, onward)};
  const Copy* known = find_copy(store_.state(log).copies, end);
  const RangeSet held = said.logs[0].held | (known == nullptr ? RangeSet() : known->held - said.covers(log));
  store_.note_copy(log, end.with(held));
  std::erase_if(answered_, [&](const auto& one) { return context_.now - one.second > kAnswerLasts; });
  answered_[end.device] = context_.now;
  RangeSet clear = end.short_by == 0 ? kept : RangeSet();
  for (const Copy& other : store_.state(log).copies) {
    if (other.kind != Copy::Kind::far || ((held & other.held) - clear).empty()) continue;
    if (!poles_.are(end.device, other.device) && !ways_.are_mates(end, ways_.at_best(other))) continue;
    // It may have lost its disk while the way to this one was shut.
    const RangeSet paired = (held & other.held) - store_.state(log).far;
    if (!paired.empty() && !answered_.contains(other.device))
      watch_.put_on_trial(other, {log, paired.first()});
    clear = clear | (held & other.held);
  }
  if (clear.empty()) return end;
  store_.note_far(log, clear);
  explored_ = 0;
  return end;
}

}  // namespace meshtime
