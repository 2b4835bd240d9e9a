#include "device/log/copies/hand_over.h"

#include <algorithm>

#include "common/base/invariant.h"
#include "common/base/sorting.h"

namespace meshtime {
namespace {

constexpr Nanos kPatience = 10 * kSecond;
/// A far copy has mostly been made and proved by then.
constexpr Nanos kAskAfter = kClearWithin / 3;
/// A holder is asked at least so often about entries that have not got out.
constexpr Nanos kAskEvery = HandOver::kFirstReview * 3 / 4;
/// It is missed once it has been silent for the first of these, and wanted for the second.
constexpr Nanos kMissedAfter = kAskEvery + kPatience;
constexpr Nanos kAnswerWithin = 3 * kPatience;
/// One that is silent so often by a way that the map shows is taken to be lost.
constexpr int kMostSilences = 3;
/// An assurance is renewed at this age, and one at a time. Where rounds renew it, it is asked for hourly.
constexpr Nanos kRenewAfter = 3 * kClearWithin;
constexpr Nanos kBetweenRenewals = 4 * kSecond;
constexpr Nanos kReviewEvery = 4 * kSecond;

}  // namespace

net::Path HandOver::holders_of(const LogState& state, Seq seq, DeviceId vehicle) {
  net::Path holders;
  for (const Copy& copy : state.copies) {
    if (copy.kind == Copy::Kind::near && copy.held.contains(seq)) holders.push_back(copy.device);
  }
  if (!holders.empty())
    std::iter_swap(holders.begin(), std::ranges::find(holders, lead_among(holders, vehicle)));
  return holders;
}

void HandOver::run(const RangeSet& unled) {
  if (!unled.empty()) unled_ = unled_ | unled;
  if (context_.now < look_at_ || !context_.moves()) return;
  look_at_ = context_.now + kSecond / 2;
  const LogId log{context_.self(), context_.boot()};
  if (pass_at_.due(context_.now)) pass_receipts(log);
  if (ask_at_.due(context_.now)) {
    ask_at_ = context_.now + 2 * kSecond;
    for (const auto& [each, state] : store_.own_logs()) {
      if (each.stream == Stream::stamps && ask_at_.is_set()) ask_after(each);
    }
    if (ask_at_.is_set() && context_.now >= renew_at_ && !replicator_.is_crowded()) renew_an_assurance();
  }
  invariant((ask_at_.is_set() && pass_at_.is_set()) || !replicator_.is_idle(),
            "a vehicle's debts have a timer, or a request out");
  if (context_.now >= trim_at_) forget_the_archived();
  for (auto& [holder, contact] : contacts_) {
    const RadioPeer* peer = context_.peer(holder);
    if (peer != nullptr || context_.peers().empty())
      contact.note_heard(peer != nullptr ? peer->heard : context_.now);
  }
  if (context_.now >= review_at_ && context_.peers().size() >= kWantedReceipts && !replicator_.is_crowded())
    review();
}

void HandOver::pass_receipts(const LogId& log) {
  const LogState& state = store_.state(log);
  const Seq first = std::max(passed_, ledger_.first_since(log, context_.now - kClearWithin / 2));
  unled_.remove({0, first});
  RangeSet places = (state.copied & state.sendable() & RangeSet(first, state.end)) - state.archived();
  // One that is passed a receipt takes itself for the lead.
  if (!ledger_.passes_receipts()) places = places & unled_;
  if (places.empty()) return;
  const net::Path holders = holders_of(state, places.first(), context_.self());
  const auto to = std::ranges::find_if(holders, [&](DeviceId one) { return context_.peer(one) != nullptr; });
  passed_ = places.first() + 1;
  if (to == holders.end()) return;
  while (places.contains(passed_) && holders_of(state, passed_, context_.self()) == holders) ++passed_;
  pass_at_.clear();
  replicator_.start({.heading = net::Heading::to(*to),
                     .priority = Priority::health,
                     .log = log,
                     .owed = RangeSet(places.first(), passed_),
                     .bytes = context_.usual_bytes(),
                     .patience = Ledger::kHandedOverIn},
                    [this, then = context_.now + (passed_ < places.end() ? 0 : Ledger::kHandedOverIn / 2)](
                        const Replicator::Outcome&) { pass_at_ = then; });
}

void HandOver::ask_after(const LogId& log) {
  const LogState& state = store_.state(log);
  // Where gateways take them, the archives are asked first.
  const Nanos wait = replicator_.is_crowded() ? kFirstReview * 3 / 4 : kAskAfter;
  const RangeSet places = ledger_.assess(log).unproven &
                          (archives_.flows() ? state.archived() : state.stored) &
                          RangeSet(0, ledger_.end_of_older(log, wait));
  for (const Copy& copy : state.copies) {
    const RangeSet its = copy.kind == Copy::Kind::near ? copy.held & places : RangeSet();
    if (its.empty()) continue;
    const RangeSet lacking = its - copy.assured;
    const Seq first = lacking.empty() ? its.first() : lacking.first();
    const Nanos age = context_.now - std::max(ledger_.birth_of(log, first), started_);
    if (age < 2 * wait && holders_of(state, first, context_.self())[0] != copy.device) continue;
    const Uptime asked = contacts_[copy.device].asked.try_emplace(log, kLongAgo).first->second;
    if (context_.now - asked < (lacking.empty() ? kAskEvery : std::min(age / 4, kAskEvery))) continue;
    const bool may_be_relieved = context_.has_gateways() && !replicator_.is_crowded();
    const Seq overdue = may_be_relieved ? ledger_.end_of_older(log, kFirstReview) : 0;
    if (ask(copy.device, log, lacking & RangeSet(0, overdue))) return;
  }
}

void HandOver::renew_an_assurance() {
  renew_at_ = context_.now + kBetweenRenewals;
  std::vector<std::tuple<Uptime, DeviceId, LogId>> due;
  for (const auto& [log, state] : store_.own_logs()) {
    const RangeSet resting = log.stream == Stream::stamps && !state.far.empty()
                                 ? (state.far & state.stored) - at_the_surface(state, kLongAgo)
                                 : RangeSet();
    if (resting.empty()) continue;
    const RangeSet exposed = ledger_.assess(log).exposed;
    for (const Copy& copy : state.copies) {
      if (copy.kind != Copy::Kind::near || ((copy.assured | (copy.held & exposed)) & resting).empty())
        continue;
      Contact& contact = contacts_[copy.device];
      const Nanos since_asked = context_.now - contact.asked.try_emplace(log, kLongAgo).first->second;
      const bool is_old = context_.now - copy.said >= kRenewAfter || contact.silences > 0;
      if (since_asked >= (is_old ? kAskAfter : HolderWatch::kAskEvery))
        due.emplace_back(copy.said, copy.device, log);
    }
  }
  sort_all(due);
  for (const auto& [said, holder, log] : due) {
    if (ask(holder, log, {})) return;
  }
}

bool HandOver::ask(DeviceId holder, const LogId& log, RangeSet still_owed) {
  Contact& contact = contacts_[holder];
  contact.asked[log] = context_.now;
  contact.wanted_since.no_later_than(context_.now);
  const std::optional<net::Heading> heading = topology_.route_to(holder);
  if (!heading) return false;
  if (still_owed.ranges().size() > kMaxStatedRanges)
    still_owed.remove({still_owed.ranges()[kMaxStatedRanges].first, still_owed.end()});
  ask_at_.clear();
  replicator_.start({.heading = *heading,
                     .priority = Priority::health,
                     .log = log,
                     .request = {.still_owed = std::move(still_owed)},
                     .patience = kPatience},
                    [this, log, holder, held = store_.state(log).copy_at(holder, Copy::Kind::near)->held](
                        const Replicator::Outcome& outcome) {
                      ask_at_ = context_.now;
                      on_answer(holder, log, held, outcome.by(holder));
                    });
  return true;
}

void HandOver::on_answer(DeviceId holder, const LogId& log, const RangeSet& held, const Statement* said) {
  Contact& contact = contacts_[holder];
  const LogState& state = store_.state(log);
  if (said == nullptr || said->logs.size() != 1) {
    if (replicator_.is_crowded() || ++contact.silences != kMostSilences) return;
    ledger_.note_silence(holder);
    again_[log] = again_[log] - held;
    return;
  }
  contact.note_heard(context_.now);
  contact.silences = 0;
  const RangeSet lost = ((held & said->covers(log)) - said->logs[0].held) - at_the_surface(state, kLongAgo);
  if (const Copy* copy = state.copy_at(holder, Copy::Kind::near); copy != nullptr && !lost.empty())
    store_.note_copy(log, copy->with(copy->held - lost));
  ledger_.note_assurance(holder, log, said->spread);
  if (replicator_.is_crowded() ||
      (((held & state.far) - said->spread) & ledger_.assess(log).unspread).empty())
    contact.idle_since.erase(log);
  else
    contact.idle_since.try_emplace(log, context_.now);
}

Uptime HandOver::ask_to_assure(DeviceId holder, const Place& place) {
  std::erase_if(assuring_, [&](const auto& one) { return context_.now - one.second > 3 * kPatience; });
  if (assuring_.contains(holder)) return assuring_[holder];
  std::optional<net::Heading> heading = topology_.route_to(holder);
  if (!heading) return assuring_[holder] = context_.now - kPatience;
  // Only a request that is sealed for its receiver has a far copy proved. Any other gets an old word.
  heading->rule = net::Heading::Rule::along;
  const RangeSet::Range one{place.seq, place.seq + 1};
  replicator_.start({.heading = *heading,
                     .priority = Priority::health,
                     .log = place.log,
                     .request = {.span = one, .compared = RangeSet(one)},
                     .patience = kPatience},
                    [this, holder, place, then = context_.now](const Replicator::Outcome& outcome) {
                      const Statement* said = outcome.by(holder);
                      if (said == nullptr) return;
                      assuring_.erase(holder);
                      ledger_.note_fresh_assurance(holder, place, said->spread, then);
                    });
  return assuring_[holder] = context_.now;
}

// Each visit adds a range for each holder, and the whole list is written with each entry.
void HandOver::forget_the_archived() {
  trim_at_ = context_.now + kClearWithin;
  const auto is_left = [&](DeviceId holder) { return watch_.has_left(holder); };
  for (const auto& [log, state] : store_.own_logs())
    store_.forget_holders(log, safely_archived(state.copies, context_.now - kClearWithin), is_left);
  std::erase_if(contacts_, [&](const auto& contact) {
    const auto holds = [&](const auto& own) { return own.second.copy_at(contact.first, Copy::Kind::near); };
    return std::ranges::none_of(store_.own_logs(), holds);
  });
}

RangeSet HandOver::abandoned(const LogId& log, const RangeSet& places) const {
  const LogState& state = store_.state(log);
  const RangeSet old =
      places & state.copied & state.held() & RangeSet(0, ledger_.end_of_older(log, kClearWithin));
  if (old.empty()) return {};
  std::vector<Copy> answering = state.copies;
  std::erase_if(answering, [&](const Copy& copy) {
    const auto contact = contacts_.find(copy.device);
    if (contact == contacts_.end()) return false;
    const Contact& its = contact->second;
    const auto idle = its.idle_since.find(log);
    return (idle != its.idle_since.end() && its.asked.at(log) - idle->second >= kAskEvery &&
            its.heard >= its.asked.at(log)) ||
           (its.wanted_since.due(context_.now - kAnswerWithin) && context_.now - its.heard >= kMissedAfter);
  });
  return old - held_twice(answering, Copy::Kind::near);
}

RangeSet HandOver::unanswered(const LogId& log) const {
  return context_.moves() ? abandoned(log, ledger_.assess(log).unspread) : RangeSet();
}

// Holders to which the map shows no way may be sound, and a vehicle must not copy its whole history at each
// stop. So only those entries go without a pause whose holders are known to be lost, or were their first.
void HandOver::review() {
  review_at_ = context_.now + kReviewEvery;
  const auto is_catching_up = [](const auto& own) {
    return own.first.stream == Stream::stamps &&
           (own.second.short_of_copies() & own.second.sendable()).count() >= kEntriesAtATime / 2;
  };
  const bool is_waiting = std::ranges::any_of(store_.own_logs(), is_catching_up);
  if (is_waiting || copy_again([&](const LogId& log) { return unanswered(log) - again_[log]; })) {
    review_at_ = context_.now;
  } else if (context_.now >= doubts_at_) {
    const auto in_doubt = [&](const LogId& log) {
      const Assessment need = ledger_.assess(log);
      return abandoned(
          log, need.unproven | ((need.exposed & need.state.far) - at_the_surface(need.state, kLongAgo)));
    };
    doubts_every_ = copy_again(in_doubt) ? std::min(2 * doubts_every_, kLongestReview) : kFirstReview;
    doubts_at_ = context_.now + doubts_every_;
  }
}

bool HandOver::copy_again(const std::function<RangeSet(const LogId&)>& wanted) {
  Seq left = kEntriesAtATime;
  // The second lap takes those before the cursor.
  for (const Place from : {cursor_, Place{}}) {
    for (const auto& [log, state] : store_.own_logs()) {
      if (log.stream != Stream::stamps || log < from.log) continue;
      const RangeSet unsure = wanted(log);
      RangeSet places;
      for (RangeSet::Range run = unsure.run_from(log == from.log ? from.seq : 0);
           run.first < run.end && left > 0; run = unsure.run_from(run.end)) {
        run.end = std::min(run.end, run.first + left);
        left -= run.end - run.first;
        places.add(run);
      }
      if (places.empty()) continue;
      cursor_ = {log, places.end()};
      again_[log] = again_[log] | places;
      for (auto& [holder, contact] : contacts_) contact.idle_since.erase(log);
      store_.doubt_copies(log, places);
    }
  }
  return left < kEntriesAtATime;
}

}  // namespace meshtime
