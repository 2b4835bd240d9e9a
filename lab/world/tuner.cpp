#include "lab/world/tuner.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace meshtime::lab {

std::vector<Listening> sleepless(const std::vector<Listening>& plan) {
  std::vector<Listening> merged{{{}, plan.empty() ? std::uint8_t{0} : plan.front().channel}};
  for (const Listening& next : plan) {
    if (next.channel != merged.back().channel) merged.push_back(next);
    merged.back().span.latest = next.span.latest;
  }
  merged.back().span.latest = Counter::never();
  return merged;
}

Tuner::Tuner(const RadioSettings& radio)
    : span_until_(kForever),
      switch_(radio.switch_ns),
      detect_(radio.detect_ns),
      lead_(radio.channels > 1 ? switch_ : 0) {}

Tuner::Tuner(const Scenario& scenario, DeviceNumber device, const Oscillator& oscillator)
    : Tuner(scenario.radio) {
  oscillator_ = &oscillator;
  span_until_ = -1;
  if (!scenario.power || !on_battery(scenario, device)) return;
  wake_ = std::llround(scenario.power->wake_us * 1e3);
  lead_ = std::max(lead_, wake_);
  counted_from_ = scenario.settle;
  counted_to_ = scenario.duration;
}

std::uint64_t Tuner::counted(Nanos from, Nanos to) const {
  const Nanos length = std::min(to, counted_to_) - std::max(from, counted_from_);
  return static_cast<std::uint64_t>(std::max<Nanos>(length, 0));
}

void Tuner::count_until(Nanos now) {
  const Nanos until = std::min(now, off_at());
  work_.radio_on_ns += counted(std::max(on_since_, counted_until_), until);
  counted_until_ = std::max(counted_until_, until);
}

void Tuner::tune(std::uint8_t channel, Nanos now) {
  const bool on = now <= off_at();
  if (on && channel == channel_) return;
  count_until(now);
  earlier_.push_back({ready_at_, on_since_, std::min(now, off_at()), channel_});
  // Waking and switching go on together.
  ready_at_ = std::max({ready_at_, on ? now : now + wake_, channel == channel_ ? now : now + switch_});
  on_since_ = span_until_ = frame_until_ = now;
  channel_ = channel;
}

void Tuner::power_on(Nanos now) {
  started_ = now;
  tune(0, now);
  spans_ = {{{Counter{}, Counter::never()}}};
  span_until_ = kForever;
  aim_at(1, now);
}

void Tuner::power_off(Nanos now) {
  plan({}, now);
  frame_until_ = held_ ? now : std::min(frame_until_, now);
  held_ = false;
}

Counter Tuner::closes(const Listening& listening) const {
  return std::min(listening.span.latest, Counter::never() - detect_) + detect_;
}

void Tuner::plan(std::vector<Listening> spans, Nanos now) {
  follow_plan(now);
  span_until_ = std::min(span_until_, now);
  spans_ = std::move(spans);
  std::size_t first = 0;
  if (!spans_.empty()) {
    const Counter current = reading(now);
    while (first < spans_.size() && closes(spans_[first]) < current) ++first;
  }
  aim_at(first, now);
}

void Tuner::aim_at(std::size_t span, Nanos now) {
  next_span_ = span;
  planned_from_ = now;
  next_begins_ = span < spans_.size() ? instant_of(spans_[span].span.earliest, now) : kForever;
}

void Tuner::follow_plan(Nanos now) {
  while (next_begins_ - lead_ <= now) {
    const Listening& next = spans_[next_span_];
    const bool elsewhere = next.channel != channel_;
    const Nanos wanted = next_begins_ - (elsewhere ? lead_ : wake_);
    const Nanos opens = std::max({wanted, planned_from_, elsewhere ? off_at() : 0});
    if (opens > now || (elsewhere && off_at() >= now)) return;
    const Counter last = closes(next);
    // A span that was kept waiting may be over before the radio could be there.
    if (opens == wanted || reading(opens + (elsewhere ? switch_ + detect_ : 0)) <= last) {
      tune(next.channel, opens);
      span_until_ = std::max(span_until_, instant_of(last, opens));
    }
    aim_at(next_span_ + 1, opens);
  }
}

Fate Tuner::catches(std::uint8_t channel, Nanos from, Nanos detected, Nanos to) {
  follow_plan(detected);
  if (from < on_since_) return caught_earlier(channel, from, detected, to);
  if (detected > off_at()) return Fate::asleep;
  if (channel != channel_) return Fate::other_channel;
  if (from < ready_at_) return Fate::deaf;
  frame_until_ = std::max(frame_until_, to);
  return Fate::heard;
}

Fate Tuner::caught_earlier(std::uint8_t channel, Nanos from, Nanos detected, Nanos to) {
  Nanos next_on = on_since_;
  for (auto spell = earlier_.rbegin(); spell != earlier_.rend() && spell->to >= detected; ++spell) {
    if (from >= spell->from) {
      if (channel != spell->channel) return Fate::other_channel;
      if (from < spell->ready) return Fate::deaf;
      const Nanos longer = std::clamp(to, spell->to, std::max(spell->to, next_on));
      work_.radio_on_ns += counted(std::exchange(spell->to, longer), longer);
      return Fate::heard;
    }
    next_on = spell->from;
  }
  return Fate::asleep;
}

Fate Tuner::rules_out(std::uint8_t channel, Nanos now, Nanos flight) {
  // What the device does at `now` may or may not have been done yet. Neither changes what was so just before.
  follow_plan(now - 1);
  const Nanos then = now - 2;
  Spell spell{ready_at_, on_since_, off_at(), channel_};
  for (auto before = earlier_.rbegin(); spell.from > then && before != earlier_.rend(); ++before)
    spell = *before;
  if (spell.from > then || spell.to < then) return wake_ > flight + 2 ? Fate::asleep : Fate::heard;
  return spell.channel != channel && switch_ > flight + 2 ? Fate::other_channel : Fate::heard;
}

void Tuner::forget_before(Nanos instant) {
  if (earlier_.empty()) return;
  std::erase_if(earlier_, [&](const Spell& spell) { return spell.to < instant - 2; });
}

Nanos Tuner::free_for(std::uint8_t channel, Nanos now) {
  follow_plan(now);
  return channel == channel_ ? now : std::max(now, frame_until_);
}

Nanos Tuner::hold(std::uint8_t channel, Nanos now) {
  follow_plan(now);
  // The span that this interrupts goes on afterwards.
  if (channel != channel_ && span_until_ > now && next_span_ > 0) aim_at(next_span_ - 1, now);
  tune(channel, now);
  held_ = true;
  return ready_at_;
}

void Tuner::release(Nanos now) {
  follow_plan(now);
  if (std::exchange(held_, false)) frame_until_ = std::max(frame_until_, now);
}

void Tuner::send(Nanos from, Nanos to) {
  frame_until_ = std::max(frame_until_, to);
  work_.sending_ns += counted(from, to);
}

void Tuner::charge(Nanos from, Nanos to) {
  work_.radio_on_ns += counted(from - switch_ - kAnswerGap, to);
  work_.sending_ns += counted(from, to);
}

Work Tuner::take_work(Nanos now) {
  follow_plan(now);
  count_until(now);
  return std::exchange(work_, {});
}

}  // namespace meshtime::lab
