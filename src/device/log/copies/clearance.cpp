#include "device/log/copies/clearance.h"

#include <algorithm>

namespace meshtime {

std::vector<const Copy*> Clearance::relied_on(const Place& place) const {
  const LogState& state = store_.state(place.log);
  std::vector<const Copy*> copies;
  if (state.archived().contains(place.seq) || state.collected.contains(place.seq)) return copies;
  for (const Copy& copy : state.copies) {
    if (copy.kind == Copy::Kind::far && copy.held.contains(place.seq)) copies.push_back(&copy);
  }
  return copies;
}

// No list of neighbours shows that a way has gone round a loop.
bool Clearance::is_surveyed(const Copy& copy) const {
  return std::ranges::none_of(copy.way, [&](DeviceId one) {
    return one >= context_.roster().size() || context_.roster().links(one).empty();
  });
}

std::optional<bool> Clearance::verdict(const Place& place) const {
  if (!mover_.is_clear(place.log, place.seq)) return false;
  // The entry is read between the proof and the answer.
  const bool is_sure = std::ranges::all_of(relied_on(place), [&](const Copy* copy) {
    return is_surveyed(*copy) && watch_.has_proven_within(copy->device, kProofLasts + kSecond);
  });
  return is_sure ? std::optional(true) : std::nullopt;
}

bool Clearance::awaits_proof(const Place& place) const {
  const auto is_stale = [&](const Copy* copy) {
    return !watch_.has_proven_within(copy->device, kProofLasts) && is_surveyed(*copy);
  };
  return std::ranges::any_of(relied_on(place), is_stale) && mover_.is_clear(place.log, place.seq);
}

void Clearance::confirm(const Place& place, std::function<void()> then) {
  if (waiting_.size() == kMaxWaiting || !awaits_proof(place)) return then();
  // A holder that is silent keeps only the first client waiting.
  Uptime asked = context_.now;
  for (const Copy* copy : relied_on(place)) asked = std::min(asked, watch_.ask_to_prove(*copy, place));
  waiting_.push_back({place, std::move(then), asked + kLongestWait});
}

void Clearance::run() {
  waiting_.remove_if([&](const Waiting& one) {
    if (context_.now < one.until && awaits_proof(one.place)) return false;
    one.then();
    return true;
  });
}

Deadline Clearance::next_timer() const {
  Deadline next;
  for (const Waiting& one : waiting_) next.no_later_than(one.until);
  return next;
}

}  // namespace meshtime
