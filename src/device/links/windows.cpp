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

Counter Windows::next_free(const RoundClock& clock, Nanos phase, Nanos gap, Counter from, Nanos air) const {
  const Counter first = next_phase(clock, phase, gap, from);
  for (Counter window = first; window < first + pace_.period;) {
    const auto over = clash(window, air);
    if (!over) return window;
    window = next_phase(clock, phase, gap, std::max(window + gap / 2, *over - kOpen));
  }
  return first;
}

Counter Windows::next_window(const RoundClock& clock, Counter from, Nanos air) const {
  const Counter window = next_free(clock, 0, pace_.window_gap, from - kOpen, air);
  const auto number = static_cast<std::uint64_t>(divide_down(clock.at(window.ns) + kOpen, pace_.window_gap));
  const auto delay = static_cast<Nanos>(mix(number << 20U ^ contacts_.self().device) % kSpread);
  return window <= from ? from : window + delay;
}

Nanos Windows::call_gap(const Pace& pace) { return pace.window_gap / kCallsPerGap; }

Nanos Windows::call_phase(DeviceId device, const Pace& pace) {
  return static_cast<Nanos>(mix(device) % static_cast<std::uint64_t>(call_gap(pace)));
}

bool Windows::is_near_own_beacon(Counter at) const {
  return slot_ != kNoSlot &&
         std::abs(centred(clock_.at(at.ns) - slot_ * pace_.slot, pace_.period)) < kHiddenSlots * pace_.slot;
}

Counter Windows::next_call(DeviceId device, const RoundClock& clock, Counter from, Nanos air) const {
  return std::max(from,
                  next_free(clock, call_phase(device, pace_), call_gap(pace_), from - kOpenForCalls, air));
}

}  // namespace meshtime
