#include "device/links/windows.h"

#include <cstdlib>

namespace meshtime {
namespace {

constexpr std::int64_t kExpectedRounds = 16;
// A frame, and the answers to it, can drown beacons this many slots before and after a neighbour's.
constexpr std::int64_t kHiddenSlots = 6;

}  // namespace

Windows::Windows(const Contacts& contacts, const RoundClock& clock, std::int64_t slot, Counter now)
    : contacts_(contacts), pace_(contacts.self().pace), clock_(clock), slot_(slot), now_(now) {}

bool Windows::is_expected(const Contact& contact) const {
  return contact.rhythm.slot() != kNoSlot && now_ - contact.heard() < kExpectedRounds * pace_.period;
}

bool Windows::in_step(const Contact& contact) const {
  return std::abs(contact.rhythm.lag(clock_, pace_)) < pace_.lateness / 2;
}

RoundClock Windows::clock_of(const Contact& contact) const {
  return in_step(contact) ? clock_ : contact.rhythm.clock(clock_);
}

const Contact* Windows::sleeper_out_of_step() const {
  const Contact* found = nullptr;
  for (const auto& contact : contacts_.all()) {
    if (!contact->rhythm.sleeps() || !is_expected(*contact) || in_step(*contact)) continue;
    if (found == nullptr || contact->heard() > found->heard()) found = contact.get();
  }
  return found;
}

std::optional<RoundClock> Windows::sleepers_clock() const {
  int sleepers = 0;
  int with_this = 0;
  for (const auto& contact : contacts_.all()) {
    if (!contact->rhythm.sleeps() || !is_expected(*contact)) continue;
    ++sleepers;
    with_this += in_step(*contact) ? 1 : 0;
  }
  if (sleepers == 0) return std::nullopt;
  // Two in step are enough, so that a liar cannot lead a device astray with strangers that it makes up.
  return with_this >= std::min(sleepers, 2) ? clock_ : clock_of(*sleeper_out_of_step());
}

std::optional<Counter> Windows::clash(Counter from, Nanos air) const {
  const Nanos margin = kHiddenSlots * pace_.slot;
  std::optional<Counter> over;
  const auto check = [&](const RoundClock& clock, std::int64_t slot) {
    const Counter beacon =
        next_phase(clock, slot * pace_.slot, pace_.period, from - pace_.slot - margin + kOpen);
    if (beacon - margin < from + std::min(air, pace_.period / 4))
      over = std::max(over.value_or(from), beacon + pace_.slot + margin);
  };
  if (slot_ != kNoSlot) check(clock_, slot_);
  for (const auto& contact : contacts_.all()) {
    if (is_expected(*contact) && (contact->ever_proven() || slot_ == kNoSlot))
      check(clock_of(*contact), contact->rhythm.slot());
  }
  return over;
}

// Where beacons leave no gap long enough, waiting would not help.
Counter Windows::next_clear(Counter from, Nanos air) const {
  for (Counter start = from; start < from + pace_.period;) {
    const auto over = clash(start, air);
    if (!over) return start;
    start = *over;
  }
  return from;
}

Nanos Windows::own_phase(DeviceId device, std::int64_t which, const Pace& pace) {
  const Nanos step = pace.period / kOwnWindows;
  return which * step + static_cast<Nanos>(mix(device) % static_cast<std::uint64_t>(step));
}

std::optional<Counter> Windows::next_own_window(const Contact& contact, Counter from, Nanos air) const {
  std::optional<Counter> first;
  for (std::int64_t which = 0; which < kOwnWindows; ++which) {
    const Counter window =
        next_phase(clock_of(contact), own_phase(contact.device(), which, pace_), pace_.period, from - kOpen);
    if (!clash(window, air)) first = std::min(first.value_or(Counter::never()), std::max(window, from));
  }
  return first;
}

Counter Windows::next_window(const RoundClock& clock, Counter from, Nanos air) const {
  const Counter first = next_phase(clock, 0, pace_.window_gap, from - kOpen);
  Counter window = first;
  while (window < first + pace_.period && clash(window, air))
    window = next_phase(clock, 0, pace_.window_gap, window + pace_.window_gap / 2);
  if (window >= first + pace_.period) window = first;
  const auto number = static_cast<std::uint64_t>(divide_down(clock.at(window.ns) + kOpen, pace_.window_gap));
  const auto delay = static_cast<Nanos>(mix(number << 20U ^ contacts_.self().device) % kSpread);
  return window <= from ? from : window + delay;
}

}  // namespace meshtime
