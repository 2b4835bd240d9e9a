#include "device/log/copies/archives.h"

#include <algorithm>

namespace meshtime {
namespace {

/// Longer than a gateway waits for its partner.
constexpr Nanos kPatienceWhenPrompt = 6 * kSecond;
constexpr Nanos kCalmAfter = 300 * kSecond;

/// Four lanes are tried to the nearest gateway, then two to the next, and so on in turn.
bool is_for_the_next(unsigned attempt) { return attempt > 0 && (attempt - 1) % 6 >= 4; }

}  // namespace

std::vector<const net::Route*> Archives::usable() const {
  std::vector<const net::Route*> routes = routes_.ranked();
  std::erase_if(routes, [](const net::Route* route) { return !route->advert.archiving; });
  // A missed round is no reason to go the long way: failures show whether a gateway is gone.
  std::ranges::stable_sort(routes, {}, [](const net::Route* route) { return route->advert.hops; });
  routes.resize(std::min(routes.size(), net::Routes::kPassedOn));
  if (is_for_the_next(attempt_)) std::ranges::reverse(routes);
  return routes;
}

void Archives::send(Replicator::Job job, const net::Route& route, Done done) {
  if (failures_ == 0 && context_.now >= calm_at_) attempt_ = 0;
  const DeviceId gateway = route.advert.gateway;
  const auto lane =
      static_cast<std::uint8_t>(attempt_ == 0 ? 0 : 1 + (attempt_ - 1) % (net::Lane::kCount - 1));
  const Nanos calm =
      route.advert.hops * (context_.air.hop_time(context_.usual_bytes()) + context_.air.hop_time(1));
  job.heading = {.rule = net::Heading::Rule::inward, .gateway = gateway, .lane = {lane}};
  // A batch that is only slow must not be sent again: that would slow the rest.
  job.patience =
      std::max((kLeastPatience + 6 * calm) << (std::min(failures_ / 2, 2) + (context_.on_battery() ? 1 : 0)),
               3 * round_trip_);
  // Where answers have just been prompt there are no queues, so a silence soon means a loss.
  if (failures_ == 0 && round_trip_ > 0 && round_trip_ < kSecond && !context_.on_battery())
    job.patience = kPatienceWhenPrompt + 6 * calm;
  const bool asks = job.request.everywhere;
  const LogId log = job.log;
  replicator_.start(std::move(job), [this, log, gateway, calm, asks, attempt = attempt_, answers = answers_,
                                     done = std::move(done)](const Replicator::Outcome& outcome) {
    // Answers can overtake each other, and an old one must not pass for a loss.
    const bool in_order = answers == answers_;
    const Copy* known = store_.state(log).copy_at(gateway, Copy::Kind::archive);
    // One that takes back its word has failed too, or it could be sent the same entries for ever.
    const RangeSet due = outcome.sent | (known != nullptr && in_order && !asks ? known->held : RangeSet());
    Result result{.sent = outcome.sent,
                  .round_trip = outcome.round_trip,
                  .queued = outcome.round_trip - calm,
                  .crowded = outcome.crowded || outcome.round_trip > kLeastPatience / 2 + 3 * calm};
    result.is_spare = (outcome.sent - store_.state(log).archived()).empty();
    note(log, outcome, asks || in_order, result);
    const auto own = std::ranges::find(result.fresh, gateway, &Copy::device);
    if (const Statement* said = outcome.by(gateway); said != nullptr && own != result.fresh.end()) {
      const RangeSet covered = said->covers(log);
      // A first copy is as good in a partner's archive. For a second, that may be where the first is.
      RangeSet taken = own->held | (result.unsent & outcome.bare);
      for (const Copy& copy : result.fresh) {
        if (!result.is_spare) taken = taken | (copy.held & outcome.sent);
      }
      result.refused = !outcome.sent.empty() && (outcome.sent & taken).empty();
      result.answered = !result.refused && ((due & covered) - taken).empty();
    }
    if (result.answered) {
      ++answers_;
      failures_ = 0;
      if (!outcome.sent.empty()) round_trip_ = outcome.round_trip;
    } else if (attempt == attempt_ && !(result.refused && result.is_spare)) {
      ++failures_;
      const bool must_turn = result.refused && usable().size() > 1;
      // A refusal is the gateway's own word, which no other way to it would change.
      for (++attempt_; must_turn && is_for_the_next(attempt_) == is_for_the_next(attempt);) ++attempt_;
      calm_at_ = context_.now + kCalmAfter;
    }
    done(std::move(result));
  });
}

void Archives::note(const LogId& log, const Replicator::Outcome& outcome, bool replace, Result& result) {
  net::Path gateway;
  for (const Statement& statement : outcome.statements) {
    const RosterEntry signer = context_.roster().entry(statement.signer).value_or(RosterEntry{});
    if (signer.revoked || (!signer.gateway && !signer.collector) || statement.logs.size() != 1 ||
        statement.logs[0].log != log)
      continue;
    // A collector's statement follows that of the gateway which has its key.
    if (!signer.collector) gateway = {statement.signer};
    const Copy holder = signer.collector ? Copy{statement.signer, Copy::Kind::collector, {}, gateway}
                                         : Copy{statement.signer, Copy::Kind::archive};
    const LogState& state = store_.state(log);
    const Copy* known = find_copy(state.copies, holder);
    const RangeSet before = known == nullptr ? RangeSet() : known->held;
    // An archive that lacks an entry's receipts is owed them, unless it has had all that this disk can give.
    const RangeSet thin = statement.logs[0].thin & state.stored;
    const RangeSet sent_whole = outcome.sent - outcome.bare;
    store_.note_thin(log, thin & sent_whole);
    const RangeSet unsent = thin - (before & state.thin) - sent_whole;
    result.unsent = result.unsent | unsent;
    const RangeSet covered = statement.covers(log);
    const Copy& copy = result.fresh.emplace_back(holder.with((statement.logs[0].held & covered) - unsent));
    store_.note_copy(log, holder.with(copy.held | (replace ? before - covered : before)));
    if (replace) store_.note_withdrawn(log, (before & covered) - copy.held);
    result.until = std::min(result.until, covered.end());
  }
}

bool Archives::survey(const LogId& log, RangeSet::Range span, Done done) {
  const std::vector<const net::Route*> routes = usable();
  if (routes.empty()) return false;
  const Replicator::Job job{
      .priority = Priority::health, .log = log, .request = {.everywhere = true, .span = span}};
  send(job, *routes[0], [this, job, done = std::move(done)](Result first) {
    const std::vector<const net::Route*> others = usable();
    const auto unheard = std::ranges::find_if(others, [&](const net::Route* route) {
      return std::ranges::count(first.fresh, route->advert.gateway, &Copy::device) == 0;
    });
    if (!first.answered || unheard == others.end()) return done(std::move(first));
    send(job, **unheard, [first, done](const Result& second) mutable {
      for (const Copy& copy : second.fresh) {
        std::erase_if(first.fresh, [&](const Copy& old) { return old.is_at(copy); });
        first.fresh.push_back(copy);
      }
      first.until = std::min(first.until, second.until);
      done(std::move(first));
    });
  });
  return true;
}

}  // namespace meshtime
