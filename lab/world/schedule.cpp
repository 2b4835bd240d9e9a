#include "lab/world/schedule.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/base/codec.h"
#include "lab/world/chance.h"

namespace meshtime::lab {

RoundSchedule::RoundSchedule(const Scenario& scenario)
    : random_(chance(scenario.seed, Purpose::rounds)),
      mean_gap_(static_cast<double>(scenario.sample)),
      next_random_(1 + exponential(random_, mean_gap_)) {
  follow(scenario.events, 0);
}

void RoundSchedule::follow(std::span<const Event> events, Nanos now) {
  after_events_.clear();
  for (const Event& event : events) {
    after_events_.push_back(event.from + kMillisecond);
    if (event.to != kForever) after_events_.push_back(event.to + kMillisecond);
  }
  std::erase_if(after_events_, [&](Nanos at) { return at < now; });
  std::sort(after_events_.begin(), after_events_.end(), std::greater<>());
}

Nanos RoundSchedule::next() const {
  return after_events_.empty() ? next_random_ : std::min(next_random_, after_events_.back());
}

void RoundSchedule::pop() {
  const Nanos now = next();
  while (!after_events_.empty() && after_events_.back() == now) after_events_.pop_back();
  if (next_random_ == now) next_random_ += 1 + exponential(random_, mean_gap_);
}

Digest StampOrder::digest() const {
  Writer event;
  event.word(ticket);
  return sha256(event.view());
}

std::optional<Bytes> StampOrder::reading() const {
  constexpr std::size_t kBytes = 24;
  if (!urgent) return std::nullopt;
  const Digest noise = digest();
  return Bytes(noise.begin(), noise.begin() + kBytes);
}

StampSchedule::StampSchedule(const Scenario& scenario)
    : random_(chance(scenario.seed, Purpose::load)),
      burst_random_(chance(scenario.seed, Purpose::burst)),
      per_s_(scenario.stamps_per_s),
      busiest_first_(scenario.devices()) {
  std::iota(busiest_first_.begin(), busiest_first_.end(), 0);
  shuffle(busiest_first_, random_);
  double total = 0;
  for (std::size_t rank = 1; rank <= busiest_first_.size(); ++rank) {
    total += std::pow(static_cast<double>(rank), -scenario.zipf);
    weight_up_to_.push_back(total);
  }
  if (!scenario.sensors.empty()) {
    double at_random = per_s_;
    for (const auto& [device, per_s] : scenario.sensors) at_random -= per_s;
    for (double& weight : weight_up_to_) weight *= std::max(at_random, 0.0) / total;
    for (const auto& [device, per_s] : scenario.sensors) {
      busiest_first_.push_back(device);
      weight_up_to_.push_back(weight_up_to_.back() + per_s);
    }
  }
  draw_gap();
}

void StampSchedule::draw_gap() {
  constexpr double kLeastPerSecond = 1e-7;
  next_load_ = per_s_ < kLeastPerSecond ? kForever : next_load_ + exponential(random_, 1e9 / per_s_);
}

void StampSchedule::add_burst(const Event& event, std::span<const DeviceNumber> devices) {
  for (const DeviceNumber device : devices) {
    for (std::size_t i = 0; i < event.stamps_each; ++i)
      blasts_.push({event.from + burst_random_.below(event.within + 1), device, event.urgent});
  }
}

Nanos StampSchedule::next() const {
  return blasts_.empty() ? next_load_ : std::min(next_load_, blasts_.top().at);
}

StampOrder StampSchedule::pop() {
  StampOrder order{.at = next(), .burst = next() != next_load_, .ticket = ++tickets_};
  if (order.burst) {
    order.device = blasts_.top().device;
    order.urgent = blasts_.top().urgent;
    blasts_.pop();
    return order;
  }
  const auto rank =
      std::lower_bound(weight_up_to_.begin(), weight_up_to_.end(), random_.unit() * weight_up_to_.back());
  order.device = busiest_first_[static_cast<std::size_t>(rank - weight_up_to_.begin())];
  draw_gap();
  return order;
}

}  // namespace meshtime::lab
