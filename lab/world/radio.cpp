#include "lab/world/radio.h"

#include <algorithm>
#include <cmath>

#include "lab/world/chance.h"

namespace meshtime::lab {
namespace {

constexpr std::size_t kCacheLine = 64;

/// The furthest that a reading, rounded down to a tick and then to a nanosecond, can be behind.
Nanos tick_rating(double tick_ns) {
  const bool in_halves = std::floor(2 * tick_ns) == 2 * tick_ns;
  return static_cast<Nanos>(std::ceil(tick_ns)) + (in_halves ? 0 : 1);
}

std::int64_t rounded_up(double value) { return static_cast<std::int64_t>(std::ceil(value - 1e-6)); }

}  // namespace

Ratings ratings_of(const Scenario& scenario) {
  const OscillatorSettings& oscillator = scenario.oscillator;
  const RadioSettings& radio = scenario.radio;
  const Nanos overhead = Ratings{.bit_rate = radio.bit_rate}.air_time(radio.overhead_bytes);
  return {.offset_ppb = rounded_up(oscillator.offset_ppm * kPpm),
          .shock_ppb = rounded_up(oscillator.shock_ppm * kPpm),
          .wander_ppb_s = rounded_up(oscillator.wander_ppb_s),
          .vehicle_wander_ppb_s = rounded_up(oscillator.vehicle_wander_ppb_s),
          .tick_ns = tick_rating(oscillator.tick_ns),
          .fixed_delay_ns = radio.fixed_delay() + overhead,
          .bit_rate = radio.bit_rate,
          .max_frame_bytes = static_cast<std::int64_t>(radio.max_frame_bytes),
          .channels = static_cast<std::int64_t>(radio.channels),
          .switch_ns = radio.switch_ns,
          .detect_ns = radio.detect_ns,
          .timed_frames = radio.mac_timestamps};
}

Radio::Radio(const RadioSettings& settings, std::uint64_t seed, DeviceNumber device)
    : device_(device),
      tuner_(settings),
      propagation_(settings, seed, device),
      settings_(settings),
      random_(chance(seed, Purpose::queue, device)) {}

Radio::Radio(const Scenario& scenario, DeviceNumber device, const Oscillator& oscillator)
    : Radio(scenario.radio, scenario.seed, device) {
  tuner_ = Tuner(scenario, device, oscillator);
  counted_from_ = scenario.settle;
  counted_to_ = scenario.duration;
}

void Radio::apply(const Happening& event) {
  if (event.action == Action::traffic || event.action == Action::link || event.action == Action::jam)
    events_.push_back(event);
  retime(event.from);
}

double Radio::background_load(Nanos now) const {
  double load = settings_.background_load;
  for (const Happening& event : events_) {
    if (event.action == Action::traffic && event.active(now)) load = event.background_load;
  }
  return load;
}

const Happening* Radio::jam(std::uint8_t channel, Nanos now) const {
  const Happening* worst = nullptr;
  for (const Happening& event : events_) {
    if (event.action != Action::jam || !event.active(now) || !event.channels[channel]) continue;
    if (worst == nullptr || event.loss > worst->loss) worst = &event;
  }
  return worst;
}

void Radio::catch_frames(Nanos now) {
  // In order of time, as one frame may keep the receiver on for the next.
  while (next_detection_ <= now) {
    const Nanos detected = std::exchange(next_detection_, kForever);
    for (OnAir& frame : air_) {
      if (frame.detected == detected) {
        frame.caught = tuner_.catches(frame.channel, frame.from, detected, frame.to);
        frame.detected = kForever;
      }
      next_detection_ = std::min(next_detection_, frame.detected);
    }
  }
}

void Radio::listen(std::vector<Listening> plan, Nanos now) {
  catch_frames(now);
  tuner_.plan(std::move(plan), now);
}

Nanos Radio::hold(std::uint8_t channel, Nanos now) {
  for (OnAir& frame : air_) {
    if (frame.caught == Fate::heard && frame.channel != channel && frame.to > now)
      frame.caught = Fate::other_channel;
  }
  return tuner_.hold(channel, now);
}

Work Radio::take_work(Nanos now) {
  catch_frames(now);
  return tuner_.take_work(now);
}

void Radio::power_on(Nanos now) {
  catch_frames(now);
  tuner_.power_on(now);
}

void Radio::power_off(Nanos now) {
  catch_frames(now);
  tuner_.power_off(now);
  held_.clear();
  queue_.clear();
  timed_.clear();
  leaving_.reset();
  reports_.clear();
  next_attempt_ = head_due_ = leaves_at_ = kForever;
}

bool Radio::spoils(const OnAir& other, const OnAir& wanted) const {
  if (other.source == Source::own || other.channel == wanted.channel) return true;
  return settings_.leak_ratio > 0 && std::abs(other.channel - wanted.channel) == 1 &&
         other.distance_m * settings_.leak_ratio <= wanted.distance_m;
}

void Radio::occupy(OnAir frame) {
  const auto meet = [this](const OnAir& other, OnAir& wanted) {
    if (wanted.spoilt != Fate::deaf && spoils(other, wanted))
      wanted.spoilt = other.source == Source::own ? Fate::deaf : Fate::collision;
  };
  for (OnAir& other : air_) {
    if (other.from >= frame.to || frame.from >= other.to || other.sender == frame.sender) continue;
    meet(other, frame);
    meet(frame, other);
  }
  next_detection_ = std::min(next_detection_, frame.detected);
  first_end_ = std::min(first_end_, frame.to);
  air_.push_back(frame);
}

std::optional<Nanos> Radio::busy_until(std::uint8_t channel, Nanos now, Nanos end) const {
  std::optional<Nanos> until;
  for (const OnAir& frame : air_) {
    if (frame.source == Source::far || (frame.source != Source::own && frame.channel != channel)) continue;
    // A process that wakes late may already know of a frame that would have sensed this one. It gives way.
    const bool later = frame.senses && frame.start > now + 2 * settings_.switch_ns && frame.from < end;
    if (later || (frame.from <= now && frame.to > now - settings_.detect_ns))
      until = std::max(until.value_or(frame.to), frame.to);
  }
  return until;
}

Radio::OnAir Radio::on_air(const Transmission& transmission, const Link& link) {
  return {.from = transmission.start + link.flight,
          .to = transmission.end + link.flight,
          .start = transmission.start,
          .distance_m = link.distance_m,
          .sender = transmission.sender,
          .channel = transmission.channel,
          .source = link.far ? Source::far : Source::in_range,
          .senses = transmission.departure != Departure::answer};
}

void Radio::prefetch() const {
  const auto* end = reinterpret_cast<const char*>(&propagation_) + 2 * kCacheLine;
  for (const auto* line = reinterpret_cast<const char*>(this); line < end; line += kCacheLine)
    __builtin_prefetch(line);
}

void Radio::prefetch_lists() const {
  __builtin_prefetch(air_.data());
  __builtin_prefetch(air_.data() + air_.size());
  tuner_.prefetch_lists();
  propagation_.prefetch_lists();
}

Arrivals Radio::hear_promptly(const Transmission& transmission, const Link& link) {
  if (link.far) return hear(transmission, link);
  catch_frames(transmission.start - 1);
  OnAir frame = on_air(transmission, link);
  frame.caught = tuner_.rules_out(transmission.channel, transmission.start, link.flight);
  if (frame.caught == Fate::heard) return hear(transmission, link);
  propagation_.pass_by(transmission);
  occupy(frame);
  return {};
}

Arrivals Radio::hear(const Transmission& transmission, const Link& link) {
  OnAir frame = on_air(transmission, link);
  Passage passage;
  if (!link.far) {
    const Happening* jammed = jam(transmission.channel, transmission.start);
    passage = propagation_.pass(transmission, link, jammed == nullptr ? 0 : jammed->loss.value_or(1));
    frame.passage = passage.fate;
    frame.detected = std::min(frame.from + settings_.detect_ns, frame.to);
  }
  occupy(frame);
  return passage.arrivals;
}

const Radio::OnAir* Radio::find(const Transmission& transmission) const {
  const auto found = std::ranges::find_if(air_, [&](const OnAir& frame) {
    return frame.sender == transmission.sender && frame.start == transmission.start;
  });
  return found == air_.end() ? nullptr : &*found;
}

bool Radio::clear(const Transmission& transmission) const {
  const OnAir* frame = find(transmission);
  return frame != nullptr && frame->spoilt == Fate::heard;
}

bool Radio::awake_for(const Transmission& transmission) {
  const OnAir* frame = find(transmission);
  if (frame == nullptr) return false;
  if (frame->detected != kForever) catch_frames(frame->detected);
  return frame->caught == Fate::heard;
}

void Radio::forget_before(Nanos instant) {
  catch_frames(instant - 1);
  const Nanos sensed = instant - settings_.detect_ns;
  tuner_.forget_before(sensed);
  if (first_end_ >= sensed) return;
  first_end_ = kForever;
  std::erase_if(air_, [&](const OnAir& frame) {
    if (frame.to >= sensed) {
      first_end_ = std::min(first_end_, frame.to);
      return false;
    }
    if (frame.source == Source::in_range && counting(frame.start)) {
      const Fate taken = frame.spoilt == Fate::heard ? frame.passage : frame.spoilt;
      ++counts_[frame.caught == Fate::heard ? taken : frame.caught];
    }
    return true;
  });
}

}  // namespace meshtime::lab
