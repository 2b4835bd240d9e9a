#include "device/log/copies/clearance.h"

#include <algorithm>

namespace meshtime {

std::optional<bool> Clearance::verdict(const Place& place) const {
  const bool is_clear = safety_.is_clear(place);
  if (safety_.is_at_the_surface(place)) return is_clear;
  const std::vector<const Copy*> copies = safety_.far_copies(place);
  // The entry is read between the proof and the answer.
  const auto is_proven = [&](const Copy* copy) {
    return watch_.has_proven_within(copy->device, place.log, kProofLasts + kSecond);
  };
  if (is_clear && !copies.empty() && std::ranges::all_of(copies, is_proven)) return true;
  return is_clear || safety_.has_gone_far(place) ? std::nullopt : std::optional(false);
}

std::optional<Uptime> Clearance::seek_proofs(const Place& place) {
  std::optional<Uptime> asked;
  if (safety_.is_at_the_surface(place)) return asked;
  for (const Copy* copy : safety_.far_copies(place)) {
    if (!watch_.has_proven_within(copy->device, place.log, kProofLasts))
      asked = std::min(asked.value_or(context_.now), watch_.ask_to_prove(*copy, place));
  }
  return asked;
}

void Clearance::confirm(const Place& place, std::function<void()> then) {
  const std::optional<Uptime> asked = waiting_.size() == kMaxWaiting ? std::nullopt : seek_proofs(place);
  // A holder that is silent keeps only the first client waiting.
  asked ? waiting_.push_back({place, std::move(then), *asked + kLongestWait}) : then();
}

void Clearance::run() {
  waiting_.remove_if([&](const Waiting& one) {
    if (context_.now < one.until && seek_proofs(one.place)) return false;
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
