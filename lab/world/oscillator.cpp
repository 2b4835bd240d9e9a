#include "lab/world/oscillator.h"

#include <algorithm>
#include <cmath>

#include "lab/world/cast.h"
#include "lab/world/chance.h"

namespace meshtime::lab {
namespace {

constexpr double kPpmRate = 1e-6;
constexpr double kPpbPerSecond = 1e-18;  ///< As a change of rate in each nanosecond.
constexpr double kWanderBand = 1 * kPpmRate;

/// The instant by which `distance` is covered at `speed`, but no later than `limit`.
Nanos reached(Nanos from, double distance, double speed, Nanos limit) {
  const double span = std::ceil(distance / speed);
  if (speed == 0 || !(span > 0) || span >= static_cast<double>(limit - from)) return limit;
  return from + static_cast<Nanos>(span);
}

}  // namespace

double Oscillator::Piece::gained_at(Nanos at) const {
  const auto span = static_cast<double>(at - from);
  return gained + span * (rate + 0.5 * slope * span);
}

Oscillator::Oscillator(const OscillatorSettings& settings, std::uint64_t seed, DeviceNumber device,
                       bool vehicle)
    : settings_(settings), seed_(seed), device_(device), vehicle_(vehicle) {
  start_over();
}

Oscillator::Oscillator(const Scenario& scenario, DeviceNumber device)
    : Oscillator(scenario.oscillator, scenario.seed, device, scenario.is_vehicle(device)) {
  off_.emplace_back(0, switch_on_time(scenario, device));
}

void Oscillator::start_over() {
  wander_ = {.random = chance(seed_, Purpose::oscillator, device_)};
  const double room = settings_.offset_ppm - std::abs(settings_.batch_bias_ppm);
  wander_.first_rate = (settings_.batch_bias_ppm + uniform(wander_.random, -room, room)) * kPpmRate;
  pieces_.clear();
  current_ = {};
  started_ = -1;
}

void Oscillator::apply(const Happening& event) {
  // The count tells apart like events at one instant.
  Random random =
      chance(seed_, Purpose::event_effect, device_, static_cast<std::uint64_t>(event.from) + effects_.size());
  Effect effect{.from = event.from, .to = event.to};
  switch (event.action) {
    case Action::heat:
      effect.slope = event.ppb_s * kPpbPerSecond * uniform(random, 0.5, 1);
      break;
    case Action::shock:
      effect.rate_step = uniform(random, -event.ppm, event.ppm) * kPpmRate;
      break;
    case Action::clock_fault:
      effect.jump = event.step_us * 1e3;
      effect.excess_rate = event.rate_ppm * kPpmRate;
      break;
    case Action::kill:
      off_.emplace_back(event.from, event.to);
      std::sort(off_.begin(), off_.end());
      [[fallthrough]];
    case Action::pause:
      if (event.rtc_step == 0) return;
      effect.calendar_step = event.rtc_step;
      break;
    default:
      return;
  }
  effects_.push_back(effect);
  start_over();
}

void Oscillator::extend() const {
  Piece piece;
  if (!pieces_.empty()) {
    piece.from = pieces_.back().to;
    piece.gained = pieces_.back().gained_at(piece.from);
  }
  const Nanos now = piece.from;
  if (now >= wander_.redraw) {
    const double most =
        (vehicle_ ? settings_.vehicle_wander_ppb_s : settings_.wander_ppb_s) * kPpbPerSecond / 2;
    wander_.slope = uniform(wander_.random, -most, most);
    wander_.redraw = now + static_cast<Nanos>(uniform(wander_.random, 30, 300) * 1e9);
  }
  if (std::abs(wander_.strayed) >= kWanderBand && wander_.strayed * wander_.slope > 0)
    wander_.slope = -wander_.slope;
  piece.to = reached(now, std::copysign(kWanderBand, wander_.slope) - wander_.strayed, wander_.slope,
                     wander_.redraw);
  piece.rate = wander_.first_rate + wander_.strayed;
  piece.slope = wander_.slope;

  double excess = 0;
  for (const Effect& effect : effects_) {
    if (now < effect.to) piece.to = std::min(piece.to, now < effect.from ? effect.from : effect.to);
    if (now < effect.from) continue;
    piece.rate +=
        effect.rate_step + effect.slope * static_cast<double>(std::min(now, effect.to) - effect.from);
    piece.jumped += effect.jump;
    if (now >= effect.to) continue;
    piece.slope += effect.slope;
    excess += effect.excess_rate;
  }

  // The rate rests at its rated limit for as long as everything together would take it beyond.
  const double limit = settings_.offset_ppm * kPpmRate;
  const bool pinned =
      std::abs(piece.rate) > limit || (std::abs(piece.rate) == limit && piece.rate * piece.slope >= 0);
  const double edge = std::copysign(limit, pinned ? piece.rate : piece.slope);
  piece.to = reached(now, edge - piece.rate, piece.slope, piece.to);
  if (pinned) {
    piece.rate = edge;
    piece.slope = 0;
  }
  piece.rate += excess;
  wander_.strayed += wander_.slope * static_cast<double>(piece.to - now);
  pieces_.push_back(piece);
}

const Oscillator::Piece& Oscillator::piece_at(Nanos at) const {
  if (at >= current_.from && at < current_.to) return current_;
  while (pieces_.empty() || pieces_.back().to <= at) extend();
  current_ =
      *std::partition_point(pieces_.begin(), pieces_.end(), [&](const Piece& p) { return p.to <= at; });
  return current_;
}

double Oscillator::ahead(Nanos at) const {
  const Piece& piece = piece_at(at);
  return piece.gained_at(at) + piece.jumped;
}

Counter Oscillator::counter(Nanos started, Nanos at) const {
  if (started != started_) {
    ahead_at_start_ = ahead(started);
    started_ = started;
  }
  const double gained = ahead(at) - ahead_at_start_;
  const double tick = settings_.tick_ns;
  constexpr double kExactInDouble = 1e14;
  if (const double brief = static_cast<double>(at - started) + gained; brief >= 0 && brief < kExactInDouble) {
    return {static_cast<Nanos>(static_cast<double>(static_cast<Nanos>(brief / tick)) * tick)};
  }
  // Sixty-four bits of mantissa keep this exact for years.
  const long double elapsed = static_cast<long double>(at - started) + gained;
  return {static_cast<Nanos>(std::floor(std::floor(elapsed / tick) * tick))};
}

Nanos Oscillator::when(Nanos started, Counter reading, Nanos not_before) const {
  constexpr Nanos kFurthest = 366LL * 86'400 * kSecond;
  const double tick = settings_.tick_ns;
  for (Nanos at = not_before;;) {
    const Counter read = counter(started, at);
    if (read >= reading) return at;
    if (reading - kFurthest > read) return kForever;
    // Solve within this piece for the tick at which the reading is reached.
    const double whole_ticks = std::ceil(static_cast<double>(reading.ns) / tick) * tick;
    const double left = whole_ticks - static_cast<double>(at - started) - (ahead(at) - ahead_at_start_);
    const Piece& piece = piece_at(at);
    const double speed = 1 + piece.rate + piece.slope * static_cast<double>(at - piece.from);
    const double span = left / (speed + 0.5 * piece.slope * left / speed);
    at = std::min(piece.to, at + std::max<Nanos>(1, static_cast<Nanos>(span)));
  }
}

Nanos Oscillator::alarm(Nanos started, Counter reading, Nanos now) const {
  const Nanos due = when(started, reading, now);
  if (due - now <= kSecond || reading == Counter::never()) return due;
  return std::min(due, now + kSecond + 2 * std::min(reading - counter(started, now), kForever / 4));
}

double Oscillator::missed_while_off(Nanos at) const {
  double missed = 0;
  Nanos counted = 0;
  for (const auto& [begins, ends] : off_) {
    const Nanos from = std::max(begins, counted);
    const Nanos to = std::min(ends, at);
    if (to <= from) continue;
    const double gained_before = piece_at(from).gained_at(from);
    missed += static_cast<double>(to - from) + piece_at(to).gained_at(to) - gained_before;
    counted = to;
  }
  return missed;
}

CalendarTime Oscillator::calendar(Nanos at) const {
  if (settings_.calendar == CalendarKind::none) return {0};
  Random random = chance(seed_, Purpose::calendar, device_);
  const double error = uniform(random, -1, 1) * settings_.rtc_error_ms * 1e6;
  Nanos time = kStart.ns + at + static_cast<Nanos>(error + piece_at(at).gained_at(at));
  for (const Effect& effect : effects_) time += at >= effect.from ? effect.calendar_step : 0;
  if (settings_.calendar == CalendarKind::saved) time -= static_cast<Nanos>(missed_while_off(at));
  return {divide_down(time, settings_.calendar_tick) * settings_.calendar_tick};
}

double Oscillator::rate_ppm(Nanos at) const {
  const Piece& piece = piece_at(at);
  return (piece.rate + piece.slope * static_cast<double>(at - piece.from)) / kPpmRate;
}

}  // namespace meshtime::lab
