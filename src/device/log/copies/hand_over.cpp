#include "device/log/copies/hand_over.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr std::size_t kMaxMet = 256;
constexpr Nanos kPatience = 10 * kSecond;
/// A far copy has mostly been made and proved by then.
constexpr Nanos kAskAfter = kClearWithin / 3;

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

void HandOver::run() {
  if (context_.now < look_at_ || !context_.moves()) return;
  look_at_ = context_.now + kSecond / 2;
  const LogId log{context_.self(), context_.boot()};
  if (pass_at_.due(context_.now)) pass_receipts(log);
  if (ask_at_.due(context_.now)) {
    ask_at_ = context_.now + 2 * kSecond;
    for (const auto& [each, state] : store_.own_logs()) {
      if (each.stream != Stream::stamps) continue;
      note_relapses(each);
      if (ask_at_.is_set()) ask_after(each);
    }
  }
  if (context_.now >= trim_at_) forget_the_archived();
  for (const RadioPeer& peer : context_.peers()) {
    const auto holds = [&](const auto& own) { return own.second.copy_at(peer.device, Copy::Kind::near); };
    if (met_.size() < kMaxMet && std::ranges::any_of(store_.own_logs(), holds)) met_.insert(peer.device);
  }
  if (context_.now < review_at_ || context_.peers().size() < kWantedReceipts || replicator_.is_crowded())
    return;
  review_every_ = copy_again() ? std::min(2 * review_every_, kLongestReview) : kFirstReview;
  review_at_ = context_.now + review_every_;
  met_.clear();
  asked_.clear();
}

void HandOver::pass_receipts(const LogId& log) {
  const LogState& state = store_.state(log);
  const Seq first = std::max(passed_, ledger_.first_since(log, context_.now - kClearWithin / 2));
  RangeSet places = (state.copied & state.sendable() & RangeSet(first, state.end)) - state.archived();
  if (places.empty() || !archives_.flows()) return;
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
    const Nanos age = context_.now - ledger_.birth_of(log, its.first());
    const bool leads = holders_of(state, its.first(), context_.self())[0] == copy.device;
    const auto asked = asked_.find({log, copy.device});
    if ((!leads && age < 2 * wait) || (asked != asked_.end() && context_.now - asked->second < age / 3))
      continue;
    asked_[{log, copy.device}] = context_.now;
    const std::optional<net::Heading> heading = topology_.route_to(copy.device);
    if (!heading) continue;
    ask_at_.clear();
    replicator_.start(
        {.heading = *heading, .priority = Priority::health, .log = log, .patience = kPatience},
        [this, log, holder = copy.device, held = copy.held](const Replicator::Outcome& outcome) {
          ask_at_ = context_.now;
          const Statement* said = outcome.by(holder);
          if (said == nullptr || said->logs.size() != 1) return;
          if ((held - said->logs[0].held).empty()) met_.insert(holder);
          store_.note_far(log, said->spread & held);
        });
    return;
  }
}

Uptime HandOver::ask_to_assure(DeviceId holder, const Place& place) {
  std::erase_if(assuring_, [&](const auto& one) { return context_.now - one.second > 3 * kPatience; });
  if (assuring_.contains(holder)) return assuring_[holder];
  const std::optional<net::Heading> heading = topology_.route_to(holder);
  if (!heading) return assuring_[holder] = context_.now - kPatience;
  const RangeSet::Range one{place.seq, place.seq + 1};
  replicator_.start({.heading = *heading,
                     .priority = Priority::health,
                     .log = place.log,
                     .request = {.span = one, .compared = RangeSet(one)},
                     .patience = kPatience},
                    [this, holder, place](const Replicator::Outcome& outcome) {
                      const Statement* said = outcome.by(holder);
                      if (said == nullptr) return;
                      assuring_.erase(holder);
                      ledger_.note_assurance(holder, place, said->spread);
                    });
  return assuring_[holder] = context_.now;
}

// Its holders were relieved once two archives had these, and may be anywhere.
void HandOver::note_relapses(const LogId& log) {
  const LogState& state = store_.state(log);
  const RangeSet out = at_the_surface(state, kLongAgo);
  const RangeSet lost = std::exchange(out_[log], out) - out;
  if (!lost.empty()) store_.doubt_copies(log, lost & ledger_.assess(log).unspread);
}

// Each visit adds a range for each holder, and the whole list is written with each entry.
void HandOver::forget_the_archived() {
  trim_at_ = context_.now + kClearWithin;
  const auto is_left = [&](DeviceId holder) { return watch_.has_left(holder); };
  for (const auto& [log, state] : store_.own_logs())
    store_.forget_holders(log, safely_archived(state.copies, context_.now - kClearWithin), is_left);
}

bool HandOver::copy_again() {
  Seq left = kEntriesPerReview;
  // The second lap takes those before the cursor.
  for (const Place from : {cursor_, Place{}}) {
    for (const auto& [log, state] : store_.own_logs()) {
      if (log.stream != Stream::stamps || log < from.log) continue;
      // While it was off, two archives may have relieved its holders and then been lost.
      const bool is_owed_there = ledger_.is_dated(log) || !context_.has_two_gateways();
      std::vector<Copy> met = state.copies;
      std::erase_if(met, [&](const Copy& copy) { return !is_owed_there || !met_.contains(copy.device); });
      const Seq young = ledger_.end_of_older(log, kClearWithin);
      const RangeSet unsure =
          (ledger_.assess(log).unspread & state.copied & state.held() & RangeSet(0, young)) -
          held_once(met, Copy::Kind::near);
      RangeSet places;
      for (RangeSet::Range run = unsure.run_from(log == from.log ? from.seq : 0);
           run.first < run.end && left > 0; run = unsure.run_from(run.end)) {
        run.end = std::min(run.end, run.first + left);
        left -= run.end - run.first;
        places.add(run);
      }
      if (places.empty()) continue;
      cursor_ = {log, places.end()};
      store_.doubt_copies(log, places);
    }
  }
  return left < kEntriesPerReview;
}

}  // namespace meshtime
