#include "device/log/copies/clearance.h"

#include <algorithm>

namespace meshtime {

Uptime Clearance::seek_words(const Place& place) {
  std::optional<Uptime> asked;
  for (const Copy* copy : ledger_.awaited_proofs(place)) {
    // A vehicle may have more holders than it needs, and one that is out of reach must not end the wait.
    asked = context_.moves()
                ? std::max(asked.value_or(kLongAgo), hand_over_.ask_to_assure(copy->device, place))
                : std::min(asked.value_or(context_.now), holders_.ask_to_prove(*copy, place));
  }
  const bool needs_archives = ledger_.awaits_archives(place) && (asked || ledger_.is_clear(place) != true);
  const Uptime of_archives = needs_archives ? archives_.ask_now(place.log) : kLongAgo;
  return std::max(asked.value_or(kLongAgo), of_archives) + kLongestWait;
}

void Clearance::confirm(const Place& place, std::function<void()> then) {
  const Uptime until = waiting_.size() == kMaxWaiting ? kLongAgo : seek_words(place);
  context_.now < until ? waiting_.push_back({place, std::move(then), until}) : then();
}

void Clearance::run() {
  waiting_.remove_if([&](const Waiting& one) {
    if (context_.now < one.until && context_.now < seek_words(one.place)) return false;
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
