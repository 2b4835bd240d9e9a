#include "device/log/copies/clearance.h"

#include <algorithm>

namespace meshtime {
namespace {

constexpr Nanos kLongestWait = 20 * kSecond;
constexpr Nanos kRestAfterSilence = 20 * kSecond;
/// Each look assesses a log, and `run` follows every frame. So more than these that wait take turns.
constexpr std::size_t kLooksAtOnce = 8;
constexpr Nanos kBetweenTurns = 16 * kMillisecond;

}  // namespace

Nanos Clearance::longest_wait() const {
  const net::Route* route = archives_.first();
  const Nanos journey = route == nullptr ? 0 : 2 * replicator_.calm_hop() * route->advert.hops;
  return std::clamp(journey, kUsualWait, kLongestWait);
}

Uptime Clearance::seek_archives(const Waiting& one) {
  if (inventory_.is_out) return inventory_.asked + longest_wait();
  const bool has_been_asked = inventory_.asked >= one.since && inventory_.place.log == one.place.log;
  if (has_been_asked || context_.now < inventory_.rest_until) return kLongAgo;
  const auto on_answer = [this](const Archives::Result& result) {
    inventory_.is_out = false;
    if (result.answered) ledger_.note_inventory(inventory_.place.log, result.fresh);
    if (!result.answered || context_.now - inventory_.asked > longest_wait())
      inventory_.rest_until = context_.now + kRestAfterSilence;
  };
  if (!archives_.survey(one.place.log, {one.place.seq, one.place.seq}, {}, on_answer)) return kLongAgo;
  inventory_ = {one.place, context_.now, true};
  return context_.now + longest_wait();
}

Uptime Clearance::seek_proofs(const Waiting& one) {
  std::optional<Uptime> asked;
  for (const Copy* copy : ledger_.awaited_proofs(one.place, one.since)) {
    // A vehicle may have more holders than it needs, and one that is out of reach must not end the wait.
    asked = context_.moves()
                ? std::max(asked.value_or(kLongAgo), hand_over_.ask_to_assure(copy->device, one.place))
                : std::min(asked.value_or(context_.now), holders_.ask_to_prove(*copy, one.place));
  }
  return asked.value_or(kLongAgo) + kUsualWait;
}

Uptime Clearance::seek_words(const Waiting& one) {
  if (one.place.log.device != context_.self()) return seek_proofs(one);
  Uptime until = near_.seek(one.place, one.since, one.reads_on) + kUsualWait;
  const Assessment need = ledger_.assess_since(one.place.log, one.since);
  if (!need.exposed.contains(one.place.seq)) return until;
  // A vehicle can make do with one archive, beside a holder's word.
  if ((at_the_surface(need.state, kLongAgo) | (need.state.archived() & need.state.far))
          .contains(one.place.seq))
    until = std::max(until, seek_archives(one));
  return std::max(until, seek_proofs(one));
}

void Clearance::await(Waiting one) {
  // Behind others' questions, it waits for as long as those are being answered.
  one.until = context_.now + (waiting_.empty() ? longest_wait() : kLongestWait);
  if (waiting_.size() == kMaxWaiting || context_.now >= seek_words(one)) return one.then();
  waiting_.push_back(std::move(one));
}

Clearance::Verdict Clearance::verdict(const Place& place, Uptime since) const {
  return {ledger_.assess_since(place.log, since).is_clear(place.seq), near_.copies_of(place, since)};
}

void Clearance::confirm(const StampId& stamp, bool at_once, std::function<void(const Verdict&)> then) {
  const Place place{stamp.log, stamp.seq};
  if (at_once || stamp.log.device != context_.self()) return then(verdict(place, context_.now));
  const bool goes_on =
      context_.now - run_.answered <= kGapInARun && !run_.ends.due(context_.now) && stamp != run_.last;
  const bool reads_on = goes_on || !waiting_.empty();
  if (!goes_on) run_ = {context_.now};
  run_.last = stamp;
  const auto answer = [this, place, since = run_.began, then = std::move(then)] {
    if (since == run_.began) {
      run_.answered = context_.now;
      run_.ends.no_later_than(context_.now + kLongestRun);
    }
    then(verdict(place, since));
  };
  await({place, run_.began, answer, reads_on});
}

void Clearance::confirm_for_a_vehicle(const Place& place, std::function<void(RangeSet)> then) {
  await({place, context_.now, [this, log = place.log, since = context_.now, then = std::move(then)] {
           then(ledger_.spread_for_its_vehicle(log, since));
         }});
}

void Clearance::run() {
  if (turn_at_.due(context_.now)) turn_at_.clear();
  std::size_t looks = turn_at_.is_set() ? 0 : kLooksAtOnce;
  auto next = waiting_.begin();
  for (std::size_t left = waiting_.size(); left > 0; --left) {
    const auto one = next++;
    if (context_.now < one->until) {
      if (looks == 0) {
        turn_at_.no_later_than(context_.now + kBetweenTurns);
        continue;
      }
      --looks;
      if (context_.now < seek_words(*one)) {
        waiting_.splice(waiting_.end(), waiting_, one);
        continue;
      }
    }
    const std::function<void()> then = std::move(one->then);
    waiting_.erase(one);
    then();
  }
}

Deadline Clearance::next_timer() const {
  Deadline next = turn_at_;
  for (const Waiting& one : waiting_) next.no_later_than(one.until);
  return next;
}

}  // namespace meshtime
