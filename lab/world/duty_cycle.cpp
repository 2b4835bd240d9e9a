#include "lab/world/duty_cycle.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace meshtime::lab {
namespace {

constexpr Nanos kMemory = 5 * kSecond;

}  // namespace

DutyCycle::DutyCycle(const Scenario& scenario, const Oscillator& oscillator)
    : oscillator_(&oscillator),
      wake_(std::llround(scenario.power.value_or(PowerSettings{}).wake_us * 1e3)),
      counted_span_{scenario.settle, scenario.duration} {}

Nanos DutyCycle::off_at() const { return held_ ? kForever : std::max(window_until_, frame_until_); }

std::uint64_t DutyCycle::counted(Span span) const {
  const Nanos length = std::min(span.to, counted_span_.to) - std::max(span.from, counted_span_.from);
  return static_cast<std::uint64_t>(std::max<Nanos>(length, 0));
}

void DutyCycle::count_until(Nanos now) {
  const Nanos until = std::min(now, off_at());
  work_.radio_on_ns += counted({std::max(on_since_, counted_until_), until});
  counted_until_ = std::max(counted_until_, until);
}

void DutyCycle::switch_on(Nanos now) {
  if (now <= off_at()) return;
  count_until(now);
  earlier_.push_back({on_since_, off_at()});
  while (!earlier_.empty() && earlier_.front().to < now - kMemory) earlier_.pop_front();
  on_since_ = now;
}

void DutyCycle::power_on(Nanos now) {
  started_ = now;
  switch_on(now);
  window_until_ = kForever;
}

void DutyCycle::power_off(Nanos now) {
  plan({}, now);
  frame_until_ = held_ ? now : std::min(frame_until_, now);
  held_ = false;
}

void DutyCycle::plan(std::vector<Listening> windows, Nanos now) {
  follow_plan(now);
  window_until_ = std::min(window_until_, now);
  windows_ = std::move(windows);
  const Counter reading = oscillator_->counter(started_, now);
  next_window_ = 0;
  while (next_window_ < windows_.size() && windows_[next_window_].span.latest < reading) ++next_window_;
  next_opens_ =
      next_window_ == windows_.size()
          ? kForever
          : std::max(now, oscillator_->when(started_, windows_[next_window_].span.earliest, now) - wake_);
}

void DutyCycle::follow_plan(Nanos now) {
  while (next_opens_ <= now) {
    const Nanos opens = next_opens_;
    switch_on(opens);
    window_until_ =
        std::max(window_until_, oscillator_->when(started_, windows_[next_window_].span.latest, opens));
    next_opens_ = kForever;
    if (++next_window_ == windows_.size()) break;
    next_opens_ =
        std::max(opens, oscillator_->when(started_, windows_[next_window_].span.earliest, opens) - wake_);
  }
}

bool DutyCycle::catches(Nanos from, Nanos to) {
  follow_plan(from);
  if (from >= on_since_) {
    if (from < on_since_ + wake_ || from > off_at()) return false;
    frame_until_ = std::max(frame_until_, to);
    return true;
  }
  Nanos next_on = on_since_;
  for (auto spell = earlier_.rbegin(); spell != earlier_.rend() && spell->to >= from; ++spell) {
    if (from >= spell->from + wake_) {
      const Nanos longer = std::clamp(to, spell->to, std::max(spell->to, next_on));
      work_.radio_on_ns += counted({std::exchange(spell->to, longer), longer});
      return true;
    }
    next_on = spell->from;
  }
  return false;
}

Nanos DutyCycle::hold(Nanos now) {
  follow_plan(now);
  switch_on(now);
  held_ = true;
  return std::max(now, on_since_ + wake_);
}

void DutyCycle::send(Nanos from, Nanos to, bool more) {
  follow_plan(from);
  frame_until_ = std::max(frame_until_, to);
  held_ = more;
  work_.sending_ns += counted({from, to});
}

Work DutyCycle::take_work(Nanos now) {
  follow_plan(now);
  count_until(now);
  return std::exchange(work_, {});
}

}  // namespace meshtime::lab
