#include "device/timekeeper/leap_watch.h"

#include <cstdlib>
#include <utility>

namespace meshtime {
namespace {

/// A chip that is set from the date moves by its own error too.
constexpr Nanos kLeapsDiffer = 2 * kSecond;

}  // namespace

Nanos LeapWatch::tells_for() const { return 2 * kChipsReadWithin + silence_; }

void LeapWatch::on_leap(CalendarLeap leap, Counter now) {
  has_chip_ = true;  // It may have had no date when the device started.
  // One that only feeds could still exclude is not forgotten.
  const bool shared = own_ && own_->shared && !own_->ruled;
  if (shared && leap.onto_date) leap.by += own_->leap.by;
  own_ = {leap, now, shared};
}

// A leap off the date is a fault if it is no pause, so more of them than the liars show one. Any number of
// hosts may be set at once, so a leap onto the date is a pause only if no sound neighbour missed it.
bool LeapWatch::may_be_shared(const Own& own, const Neighbourhood& neighbourhood, Counter now) const {
  const auto is_alike = [&](const Told& told) {
    return told.by > 0 && (!own.leap.onto_date || std::abs(told.by - own.leap.by) < kLeapsDiffer);
  };
  const auto moved = static_cast<std::size_t>(std::ranges::count_if(told_, is_alike));
  if (!own.leap.onto_date && moved >= std::max<std::size_t>(liars_, 1)) return true;
  // A neighbour that says nothing may have no chip. One that has is given time to say so.
  const bool all_have_said = moved > 0 && now - own.at > kChipsReadWithin + silence_ / 2;
  std::size_t unmoved = 0;
  for (const auto& neighbour : neighbourhood.all()) {
    const auto told = std::ranges::find(told_, neighbour->claim().device, &Told::device);
    if (neighbourhood.live(*neighbour, now) && (told == told_.end() ? !all_have_said : !is_alike(*told)))
      ++unmoved;
  }
  return unmoved <= liars_ && (moved > 0 || now - own.at > kChipsReadWithin);
}

void LeapWatch::hear(const Neighbourhood& neighbourhood, Counter now) {
  std::erase_if(told_, [&](const Told& told) { return std::abs(now - told.at) > tells_for(); });
  for (const auto& neighbour : neighbourhood.all()) {
    const ByteView said = neighbour->beacon.extra(BeaconExtra::leap);
    if (said.empty() || !neighbourhood.live(*neighbour, now)) continue;
    const DeviceId device = neighbour->claim().device;
    const Nanos by = Reader(said).natural(kMaxTime / kMillisecond) * kMillisecond;
    auto told = std::ranges::find(told_, device, &Told::device);
    if (told == told_.end()) told = told_.insert(told, {device, by, now, now});
    *told = {device, by, now, told->by == by ? told->since : now};
  }
  if (has_chip_ || (own_ && (!own_->ruled || now - own_->at < 3 * tells_for()))) return;
  // With no chip of its own, it goes by more of its neighbours' than can be faulty.
  for (const Told& one : told_) {
    const auto is_alike = [&](const Told& other) {
      return other.by > 0 && std::abs(other.by - one.by) < kLeapsDiffer;
    };
    if (one.by > 0 && std::cmp_greater(std::ranges::count_if(told_, is_alike), liars_) &&
        (!own_ || own_->at != now || one.by > own_->leap.by))
      own_ = {{one.by, true}, now};
  }
}

std::optional<LeapWatch::Ruling> LeapWatch::review(const Neighbourhood& neighbourhood, Nanos truth_silence,
                                                   Counter now) {
  hear(neighbourhood, now);
  if (!own_ || own_->ruled) return std::nullopt;
  Own& own = *own_;
  own.shared = own.shared || may_be_shared(own, neighbourhood, now);
  // Feeds that are heard measure a pause, which is better than to allow for one.
  const bool paused = own.shared && (!own.leap.onto_date || truth_silence > kFeedsSpeakWithin);
  own.ruled = paused || now - own.at > (own.shared ? kFeedsSpeakWithin + truth_silence : tells_for());
  return own.ruled ? std::optional(Ruling{own.leap, paused}) : std::nullopt;
}

std::optional<CalendarLeap> LeapWatch::on_clock_fault() {
  return own_ && !std::exchange(own_->ruled, true) ? std::optional(own_->leap) : std::nullopt;
}

std::optional<BeaconExtra> LeapWatch::extra(Counter now) const {
  const bool leapt = own_ && std::abs(now - own_->at) <= tells_for();
  const auto is_unanswered = [&](const Told& told) {
    return told.by > 0 && !(own_ && std::abs(told.since - own_->at) <= tells_for());
  };
  if (!has_chip_ || (!leapt && std::ranges::none_of(told_, is_unanswered))) return std::nullopt;
  Writer out;
  out.natural(leapt ? own_->leap.by / kMillisecond : 0);
  return BeaconExtra{BeaconExtra::leap, out.take()};
}

}  // namespace meshtime
