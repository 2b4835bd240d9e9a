#include "lab/world/radio.h"

#include <algorithm>
#include <cmath>

#include "common/base/wide.h"
#include "lab/world/chance.h"

namespace meshtime::lab {
namespace {

constexpr Nanos kLongestBackOff = kMillisecond;
constexpr Nanos kLongestStraggle = 2 * kSecond;
constexpr double kOtherTrafficNanos = 2e6;

Nanos fixed_delay(const RadioSettings& settings) { return static_cast<Nanos>(settings.fixed_delay_us * 1e3); }

/// The furthest that a reading, rounded down to a tick and then to a nanosecond, can be behind.
Nanos tick_rating(double tick_ns) {
  const bool in_halves = std::floor(2 * tick_ns) == 2 * tick_ns;
  return static_cast<Nanos>(std::ceil(tick_ns)) + (in_halves ? 0 : 1);
}

std::int64_t rounded_up(double value) { return static_cast<std::int64_t>(std::ceil(value - 1e-6)); }

}  // namespace

Ratings ratings_of(const Scenario& scenario) {
  const OscillatorSettings& oscillator = scenario.oscillator;
  const Nanos overhead = Ratings{.bit_rate = scenario.radio.bit_rate}.air_time(scenario.radio.overhead_bytes);
  return {.offset_ppb = rounded_up(oscillator.offset_ppm * kPpm),
          .shock_ppb = rounded_up(oscillator.shock_ppm * kPpm),
          .wander_ppb_s = rounded_up(oscillator.wander_ppb_s),
          .vehicle_wander_ppb_s = rounded_up(oscillator.vehicle_wander_ppb_s),
          .tick_ns = tick_rating(oscillator.tick_ns),
          .fixed_delay_ns = fixed_delay(scenario.radio) + overhead,
          .bit_rate = scenario.radio.bit_rate,
          .max_frame_bytes = static_cast<std::int64_t>(scenario.radio.max_frame_bytes),
          .timed_frames = scenario.radio.mac_timestamps};
}

const Bytes& AirFrame::bytes_for(DeviceId receiver) const {
  for (const Face& face : faces) {
    if (std::find(face.receivers.begin(), face.receivers.end(), receiver) != face.receivers.end())
      return face.bytes;
  }
  return bytes;
}

std::size_t AirFrame::air_bytes() const {
  std::size_t longest = bytes.size();
  for (const Face& face : faces) longest = std::max(longest, face.bytes.size());
  return longest;
}

Radio::Radio(const RadioSettings& settings, std::uint64_t seed, DeviceNumber device)
    : settings_(settings),
      device_(device),
      reception_seed_(chance(seed, Purpose::reception, device).next()),
      random_(chance(seed, Purpose::queue, device)) {}

Radio::Radio(const Scenario& scenario, DeviceNumber device, const Oscillator& oscillator)
    : Radio(scenario.radio, scenario.seed, device) {
  if (on_battery(scenario, device)) duty_.emplace(scenario, oscillator);
}

void Radio::apply(const Happening& event) {
  if (event.action == Action::traffic || event.action == Action::link) events_.push_back(event);
}

bool Radio::enqueue(AirFrame frame, Nanos now) {
  if (frame.air_bytes() > settings_.max_frame_bytes || queue_.size() >= kQueueFrames) return false;
  queue_.push_back({std::move(frame), now});
  if (queue_.size() > 1) return true;
  catch_frames(now);
  ready_head(std::max(duty_ ? duty_->hold(now) : now, sending_until_), now < sending_until_);
  return true;
}

void Radio::ready_head(Nanos now, bool waited) {
  double load = settings_.background_load;
  for (const Happening& event : events_) {
    if (event.action == Action::traffic && event.active(now)) load = event.background_load;
  }
  next_attempt_ = now + (waited ? random_.below(kLongestBackOff) : 0);
  if (random_.unit() < load) next_attempt_ += exponential(random_, kOtherTrafficNanos / (1 - load));
}

Nanos Radio::air_time(std::size_t bytes) const {
  return divide_up(Wide{bytes + settings_.overhead_bytes} * 8 * kSecond, settings_.bit_rate);
}

Transmission Radio::transmit(Nanos start, Nanos end) const {
  Transmission transmission{.sender = device_, .start = start, .end = end, .loss = settings_.loss};
  for (const Happening& event : events_) {
    if (event.action != Action::link || !event.active(start)) continue;
    transmission.loss = event.loss.value_or(transmission.loss);
    transmission.extra_delay += std::llround(event.extra_delay_us * 1e3);
    transmission.duplicate = std::max(transmission.duplicate, event.duplicate);
    transmission.reorder = std::max(transmission.reorder, event.reorder);
  }
  return transmission;
}

std::optional<Sending> Radio::attempt() {
  if (queue_.empty()) return std::nullopt;
  const Nanos now = next_attempt_;
  Nanos busy_until = now;
  const Nanos end = now + air_time(queue_.front().frame.air_bytes());
  for (const OnAir& frame : air_) {
    // A process that wakes late may already know of a later frame. It gives way to that one too.
    if (frame.from <= now || (frame.start > now && frame.from < end))
      busy_until = std::max(busy_until, frame.to);
  }
  if (busy_until > now) {
    next_attempt_ = busy_until + random_.below(kLongestBackOff);
    return std::nullopt;
  }
  Queued head = std::move(queue_.front());
  queue_.erase(queue_.begin());
  const Transmission transmission = transmit(now, end);
  sending_until_ = std::max(transmission.end, now + 1);
  catch_frames(now);
  occupy({now, transmission.end, now, device_, false, false});
  if (duty_) duty_->send(now, end, !queue_.empty());
  next_attempt_ = kForever;
  if (!queue_.empty()) ready_head(sending_until_, true);
  return Sending{transmission, std::move(head.frame), settings_.mac_timestamps ? now : head.entered};
}

void Radio::catch_frames(Nanos now) {
  // In order of beginning, as one frame may keep the receiver on for the next.
  while (duty_) {
    OnAir* first = nullptr;
    for (OnAir& frame : air_) {
      if (!frame.caught && frame.from <= now && (first == nullptr || frame.from < first->from))
        first = &frame;
    }
    if (first == nullptr) return;
    first->caught = duty_->catches(first->from, first->to);
  }
}

void Radio::listen(std::vector<Listening> windows, Nanos now) {
  catch_frames(now);
  if (duty_) duty_->plan(std::move(windows), now);
}

Work Radio::take_work(Nanos now) {
  catch_frames(now);
  return duty_ ? duty_->take_work(now) : Work{};
}

void Radio::power_on(Nanos now) {
  catch_frames(now);
  if (duty_) duty_->power_on(now);
}

void Radio::power_off(Nanos now) {
  catch_frames(now);
  if (duty_) duty_->power_off(now);
  queue_.clear();
  next_attempt_ = kForever;
}

void Radio::occupy(OnAir frame) {
  for (OnAir& other : air_) {
    if (other.from < frame.to && frame.from < other.to && other.sender != frame.sender) {
      other.collided = frame.collided = true;
    }
  }
  air_.push_back(frame);
}

// Gilbert's model: every frame is lost in the bad state, whose mean length is `loss_burst` frames.
bool Radio::lose(const Transmission& transmission, Random& random) {
  const double loss = transmission.loss;
  const double draw = random.unit();
  const auto known =
      std::find_if(fading_.begin(), fading_.end(), [&](Fading f) { return f.sender == transmission.sender; });
  if (known == fading_.end()) return fading_.emplace_back(Fading{transmission.sender, draw < loss}).lost;
  if (loss <= 0 || loss >= 1) return known->lost = loss >= 1;
  // Above a loss of burst / (burst + 1), bursts must be longer to make up the share.
  const double recover = std::min(1 / settings_.loss_burst, (1 - loss) / loss);
  return known->lost = known->lost ? draw >= recover : draw * (1 - loss) < recover * loss;
}

Arrivals Radio::hear(const Transmission& transmission, const Link& link) {
  occupy({transmission.start + link.flight, transmission.end + link.flight, transmission.start,
          transmission.sender});
  Random random(mix(reception_seed_ + transmission.sender) + static_cast<std::uint64_t>(transmission.start));
  if (lose(transmission, random)) return {};
  const Nanos on_time = transmission.end + fixed_delay(settings_) + link.flight + link.bias +
                        transmission.extra_delay +
                        static_cast<Nanos>(random.unit() * settings_.jitter_us * 1e3);
  Arrivals arrivals{{on_time}, 1};
  if (transmission.reorder > 0 && random.unit() < transmission.reorder)
    arrivals.at[0] += random.below(kLongestStraggle);
  if (transmission.duplicate > 0 && random.unit() < transmission.duplicate) {
    arrivals.at[arrivals.count++] = on_time + 1 + random.below(kLongestStraggle);
  }
  return arrivals;
}

bool Radio::clear(const Transmission& transmission) const {
  return std::any_of(air_.begin(), air_.end(), [&](const OnAir& frame) {
    return frame.sender == transmission.sender && frame.start == transmission.start && !frame.collided;
  });
}

bool Radio::awake_for(const Transmission& transmission) {
  if (!duty_) return true;
  const auto frame = std::find_if(air_.begin(), air_.end(), [&](const OnAir& each) {
    return each.sender == transmission.sender && each.start == transmission.start;
  });
  if (frame == air_.end()) return false;
  catch_frames(frame->from);
  return frame->caught.value_or(false);
}

void Radio::forget_before(Nanos instant) {
  catch_frames(instant - 1);
  std::erase_if(air_, [&](const OnAir& frame) { return frame.to < instant; });
}

}  // namespace meshtime::lab
