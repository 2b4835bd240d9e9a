#include "client/cpp/sample_clock.h"

#include <cmath>

#include "client/cpp/carry.h"
#include "common/base/error.h"
#include "device/bounds/windows.h"

namespace meshtime::client {
namespace {

constexpr double kFurthestNs = 366 * 86'400e9;
constexpr std::int64_t kLastSample = std::int64_t{1} << 61U;
/// About how well a crystal keeps to the rate that was measured for it.
constexpr std::int64_t kSteadyPpb = 10 * kPpm;
/// That rate is measured over this long, or over no less than a tenth of it.
constexpr double kBaselineNs = 60e9;

template <class T>
bool meet(Interval<T>& kept, const Interval<T>& other) {
  if (!kept.overlaps(other)) return false;
  kept = {std::max(kept.earliest, other.earliest), std::min(kept.latest, other.latest)};
  return true;
}

template <class T>
bool meet(std::optional<Interval<T>>& kept, const std::optional<Interval<T>>& other) {
  if (kept && other) return meet(*kept, *other);
  if (other) kept = other;
  return true;
}

/// Thins the older half to one in each of half as many equal stretches.
template <class T>
void make_room(std::vector<T>& items) {
  if (items.size() < SampleClock::kMaxTies) return;
  const auto half = items.begin() + std::ssize(items) / 2;
  const std::int64_t first = items.front().sample;
  const std::int64_t stretch = (half->sample - first) / (std::ssize(items) / 4) + 1;
  const auto stretch_of = [&](const T& item) { return (item.sample - first) / stretch; };
  items.erase(std::ranges::unique(items.begin(), half, {}, stretch_of).begin(), half);
}

void check_number(std::int64_t sample) {
  if (sample < -kLastSample || sample > kLastSample) throw BadInput("that sample's number is out of range");
}

}  // namespace

bool SampleClock::Tie::narrow(const Tie& other) {
  if (span.boot == other.span.boot && !meet(span.readings, other.span.readings)) return false;
  if (!meet(answer.true_interval, other.answer.true_interval)) return false;
  if (answer.era != other.answer.era) return true;
  const bool one_group = answer.group_interval && answer.group == other.answer.group;
  return meet(answer.interval, other.answer.interval) &&
         (!one_group || meet(answer.group_interval, other.answer.group_interval));
}

SampleClock::SampleClock(double rate_hz, double ppm) : period_ns_(1e9 / rate_hz), tolerance_(ppm / 1e6) {
  if (!(rate_hz >= 1e-3 && rate_hz <= 1e9)) throw BadInput("the rate must be from 0.001 Hz to 1 GHz");
  if (!(ppm >= 0 && ppm <= 1e5)) throw BadInput("the rating must be from 0 to 100,000 ppm");
}

Interval<Nanos> SampleClock::elapsed(std::int64_t from, std::int64_t to) const {
  const double nominal = static_cast<double>(to - from) * period_ns_;
  if (std::abs(nominal) > kFurthestNs) throw BadInput("that sample is over a year from any tie");
  const double fast = nominal / (1 + tolerance_);
  const double slow = nominal / (1 - tolerance_);
  const double rounding = std::abs(nominal) * 1e-15;
  return {static_cast<Nanos>(std::floor(std::min(fast, slow) - rounding)),
          static_cast<Nanos>(std::ceil(std::max(fast, slow) + rounding))};
}

SampleClock::Tie SampleClock::carry(const Tie& tie, std::int64_t sample) const {
  const Interval<Nanos> passed = elapsed(tie.sample, sample);
  return {sample,
          {moved(tie.span.readings, at_any_rate(passed, kAnyCounterPpb)), tie.span.boot},
          carried(tie.answer, passed)};
}

bool SampleClock::fit(Tie tie, const Tie& other) const {
  const double apart_ns = static_cast<double>(tie.sample - other.sample) * period_ns_;
  return std::abs(apart_ns) <= kFurthestNs && tie.narrow(carry(other, tie.sample));
}

void SampleClock::refuse_unless_it_follows(const Tie& tie) {
  const Tie& last = ties_.back();
  const bool is_later = tie.sample > last.sample;
  const auto has_time = [](const Answer& answer) {
    return answer.interval || answer.group_interval || answer.true_interval;
  };
  // A count that has gone back needs evidence that it is still the same count.
  const auto agrees = [&](const Tie& other) {
    return fit(tie, other) && (tie.sample > other.sample || tie.span.boot == other.span.boot ||
                               (has_time(tie.answer) && has_time(other.answer)));
  };
  const bool fits = agrees(last) && (!untimed_ || agrees(*untimed_));
  if (!fits) {
    const bool went_back = !is_later || (untimed_ && tie.sample <= untimed_->sample);
    doubt_ = {.only = doubt_ ? std::nullopt : std::optional(tie),
              .is_recount = went_back || (doubt_ && doubt_->is_recount)};
  }
  if (!is_later)
    throw BadInput("ties must come in order, and the last was at sample " + std::to_string(last.sample));
  if (!fits) {
    throw BadInput("the tie at sample " + std::to_string(tie.sample) +
                   " contradicts the clock's rating, given those up to sample " +
                   std::to_string(last.sample) +
                   ": samples were lost, or the rate or a timestamp is further out than stated");
  }
}

void SampleClock::check(std::int64_t sample, const Span& span) {
  check_number(sample);
  if (ties_.empty()) return;
  const Tie tie{sample, span, {}};
  refuse_unless_it_follows(tie);
  untimed_ = tie;
}

void SampleClock::tie(std::int64_t sample, const Span& span, const Answer& answer) {
  check_number(sample);
  Tie tie{sample, span, answer};
  if (!ties_.empty()) {
    refuse_unless_it_follows(tie);
    // The tolerance grows with distance, so in the end a tie fits whatever was lost. Lost samples never come
    // back, though, so one that also contradicts the refused tie shows that none were.
    const bool is_refuted = doubt_ && doubt_->only && !fit(tie, *doubt_->only);
    const bool goes_on = !doubt_ || is_refuted;
    tie.stretch = ties_.back().stretch + (goes_on ? 0 : 1);
    if (goes_on) {
      tie.narrow(carry(ties_.back(), sample));
    } else if (doubt_->is_recount) {
      ties_.clear();
      guides_.clear();
    }
    doubt_.reset();
    untimed_.reset();
  }
  make_room(ties_);
  ties_.push_back(tie);
  for (std::size_t i = ties_.size() - 1; i-- > 0;) {
    Tie narrowed = ties_[i];
    if (narrowed.stretch != tie.stretch || !narrowed.narrow(carry(ties_[i + 1], narrowed.sample))) break;
    if (narrowed.answer == ties_[i].answer && narrowed.span.readings == ties_[i].span.readings) break;
    ties_[i] = narrowed;
  }
  guide_by(sample, answer);
}

// A device's own `time` is inside its interval, but may be anywhere in a wide one, as after a restart.
void SampleClock::guide_by(std::int64_t sample, const Answer& answer) {
  if (!answer.time || !answer.interval) return;
  if (std::exchange(era_, answer.era) != answer.era) guides_.clear();
  Nanos doubt = answer.interval->half_width();
  if (!guides_.empty()) {
    const Nanos by_crystal =
        guides_.back().doubt + drift(*answer.time - guides_.back().time, kSteadyPpb) + kMicrosecond;
    if (doubt > 2 * by_crystal) return;
    doubt = std::min(doubt, by_crystal - kMicrosecond);
  }
  make_room(guides_);
  guides_.push_back({sample, *answer.time, doubt});
}

MeshTime SampleClock::guess(std::int64_t sample) const {
  const auto first_from = [&](std::int64_t from) {
    return std::min(std::ranges::lower_bound(guides_, from, {}, &Guide::sample), guides_.end() - 1);
  };
  const auto near = first_from(sample);
  const bool between = near != guides_.begin() && sample <= near->sample;
  const auto baseline = static_cast<std::int64_t>(kBaselineNs / period_ns_) + 1;
  const auto far =
      between ? near - 1 : first_from(near->sample + (near == guides_.begin() ? baseline : -baseline));
  const auto apart = static_cast<double>(near->sample - far->sample);
  const bool measured = between || std::abs(apart) * period_ns_ >= kBaselineNs / 10;
  const double period = measured ? static_cast<double>(near->time - far->time) / apart : period_ns_;
  const double ahead = static_cast<double>(sample - near->sample) * period;
  return near->time + std::llround(std::clamp(ahead, -2 * kFurthestNs, 2 * kFurthestNs));
}

SampleClock::Tie SampleClock::at(std::int64_t sample) const {
  check_number(sample);
  if (ties_.empty()) throw std::runtime_error("no sample has been tied yet");
  const auto after = std::ranges::lower_bound(ties_, sample, {}, &Tie::sample);
  if (doubt_ && (after == ties_.end() || doubt_->is_recount))
    throw std::runtime_error("the clock has contradicted its rating or its count since its last good tie");
  if (after == ties_.end()) return carry(ties_.back(), sample);
  if (after->sample == sample) return carry(*after, sample);
  if (after->stretch != (after == ties_.begin() ? 0 : after[-1].stretch))
    throw std::runtime_error("the clock contradicted its rating there, so samples may have been lost");
  if (after == ties_.begin()) return carry(*after, sample);
  Tie found = carry(after[-1], sample);
  Tie other = carry(*after, sample);
  if (after->sample - sample < sample - after[-1].sample) std::swap(found, other);
  // Either alone is right. They were found to fit when the later was made.
  if (Tie both = found; both.narrow(other)) found = both;
  found.answer.anchored = found.answer.anchored && other.answer.anchored;
  if (other.answer.status < found.answer.status) {
    found.answer.status = other.answer.status;
    found.answer.reason = other.answer.reason;
  }
  return found;
}

Span SampleClock::span(std::int64_t sample) const { return at(sample).span; }

Answer SampleClock::answer(std::int64_t sample) const {
  Answer answer = at(sample).answer;
  answer.counter = {};
  answer.boot = 0;
  if (!answer.interval) {
    answer.status = Status::unsynchronized;
    answer.anchored = false;
    return answer;
  }
  answer.status = std::max(answer.status, Status::holdover);
  const bool guided = !guides_.empty() && answer.era == era_;
  answer.time = std::clamp(guided ? guess(sample) : answer.time.value_or(answer.interval->middle()),
                           answer.interval->earliest, answer.interval->latest);
  // Ties that were not anchored may have narrowed true time out of the interval.
  const auto& truth = answer.true_interval;
  const auto as_mesh =
      truth ? Interval<MeshTime>{{truth->earliest.ns}, {truth->latest.ns}} : *answer.interval;
  answer.anchored = answer.anchored && truth && answer.interval->widened(kAnchorTolerance).holds(as_mesh);
  if (answer.anchored) answer.interval = answer.interval->hull(as_mesh);
  return answer;
}

}  // namespace meshtime::client
