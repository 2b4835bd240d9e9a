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

/// `span` on the counter of `other`, if the two are known to count one clock.
std::optional<Interval<Counter>> on_counter_of(const Span& other, const Span& span) {
  if (span.boot == other.boot) return span.readings;
  if (span.base.name == 0 || span.base.name != other.base.name) return std::nullopt;
  const Nanos shift = span.base.origin - other.base.origin;
  return moved(span.readings, {shift, shift});
}

}  // namespace

bool SampleClock::Tie::compares_with(const Tie& other) const {
  if (on_counter_of(span, other.span) || (answer.true_interval && other.answer.true_interval)) return true;
  const bool one_group =
      answer.group_interval && other.answer.group_interval && answer.group == other.answer.group;
  return answer.era == other.answer.era && (one_group || (answer.interval && other.answer.interval));
}

bool SampleClock::Doubt::outlasts(const Tie& tie) const {
  const auto refused = on_counter_of(tie.span, last.span);
  if (!refused) return tie.sample < last.sample;
  return tie.span.readings.earliest < refused->earliest && (tie.sample < last.sample || is_recount);
}

bool SampleClock::Tie::narrow(const Tie& other) {
  const auto readings = on_counter_of(span, other.span);
  if (readings && !meet(span.readings, *readings)) return false;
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
          {moved(tie.span.readings, at_any_rate(passed, kAnyCounterPpb)), tie.span.boot, tie.span.base},
          carried(tie.answer, passed)};
}

bool SampleClock::fit(Tie tie, const Tie& other) const {
  const double apart_ns = static_cast<double>(tie.sample - other.sample) * period_ns_;
  return std::abs(apart_ns) <= kFurthestNs && tie.narrow(carry(other, tie.sample));
}

bool SampleClock::is_linked(const Tie& tie) const {
  if (!ties_.empty() && tie.compares_with(ties_.back())) return true;
  if (!untimed_) return ties_.empty();
  // A first tie may be tried again with another span.
  return untimed_is_linked_ &&
         (tie.compares_with(*untimed_) || (ties_.empty() && tie.sample == untimed_->sample));
}

void SampleClock::refuse_unless_it_follows(const Tie& tie) {
  if (ties_.empty() && !untimed_) return;
  const Tie& last = ties_.empty() ? *untimed_ : ties_.back();
  const Tie& furthest = untimed_ ? *untimed_ : last;
  const bool went_back = tie.sample <= furthest.sample;
  // A count that has gone back needs evidence that it is still the same count.
  const bool fits =
      fit(tie, last) && fit(tie, furthest) && (!went_back || is_linked(tie) || tie.compares_with(furthest));
  if (!fits) {
    const bool is_recount = went_back || (doubt_ && doubt_->is_recount);
    doubt_ = {.last = doubt_ && doubt_->outlasts(tie) ? doubt_->last : tie,
              .is_alone = !doubt_,
              .is_recount = is_recount};
  }
  if (!ties_.empty() && tie.sample <= last.sample)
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
  Tie tie{sample, span, {}};
  refuse_unless_it_follows(tie);
  if (untimed_ && sample < untimed_->sample) return;
  untimed_is_linked_ = is_linked(tie);
  if (untimed_ && !doubt_) tie.narrow(carry(*untimed_, sample));
  untimed_ = tie;
}

void SampleClock::tie(std::int64_t sample, const Span& span, const Answer& answer) {
  check_number(sample);
  Tie tie{sample, span, answer};
  refuse_unless_it_follows(tie);
  const bool ends_doubt = doubt_ && !doubt_->outlasts(tie);
  // The tolerance grows with distance, so in the end a tie fits whatever was lost. Lost samples never come
  // back, though, so a later one that also contradicts the refused tie shows that none were.
  const bool is_refuted = ends_doubt && doubt_->is_alone && !fit(tie, doubt_->last);
  const bool goes_on = (!doubt_ || is_refuted) && is_linked(tie);
  tie.stretch = (ties_.empty() ? 0 : ties_.back().stretch) + (goes_on ? 0 : 1);
  if (goes_on && !ties_.empty()) tie.narrow(carry(ties_.back(), sample));
  if (ends_doubt && !is_refuted && doubt_->is_recount) {
    ties_.clear();
    guides_.clear();
  }
  if (ends_doubt) doubt_.reset();
  is_interrupted_ = false;
  if (untimed_ && untimed_->sample <= sample) untimed_.reset();
  if (untimed_) untimed_is_linked_ = tie.compares_with(*untimed_) || (goes_on && untimed_is_linked_);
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
  if (after == ties_.end() && untimed_ && !untimed_is_linked_)
    throw std::runtime_error(
        "the later ties cannot be compared with the last good one, so a loss would not show");
  if (after == ties_.end() && is_interrupted_)
    throw std::runtime_error(
        "the host has been suspended since the last good tie, so samples may have been lost");
  if (after == ties_.end()) return carry(ties_.back(), sample);
  if (after->sample == sample) return carry(*after, sample);
  if (after->stretch != (after == ties_.begin() ? 0 : after[-1].stretch))
    throw std::runtime_error(
        "the clock contradicted its rating there, or could not be checked, so samples may have been lost");
  if (after == ties_.begin()) return carry(*after, sample);
  Tie found = carry(after[-1], sample);
  Tie other = carry(*after, sample);
  if (after->sample - sample < sample - after[-1].sample) std::swap(found, other);
  // Either alone is right. They were found to fit when the later was made.
  if (Tie both = found; both.narrow(other)) found = both;
  // Nothing can be stamped before its start began.
  if (found.span.readings.earliest.ns < 0) {
    if (Tie both = other; both.narrow(found)) found.span = both.span;
  }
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
