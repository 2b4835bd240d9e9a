#include "device/mac/hopping.h"

#include <array>

#include "common/base/random.h"

namespace meshtime {
namespace {

// With more, strangers are slow to find, and messages have no channel on which they need not wait for the
// sweep.
constexpr std::int64_t beacon_channels_among(std::int64_t channels) {
  if (channels >= 10) return Hopping::kRoundsInCycle;
  return channels >= 8 ? 4 : channels >= 5 ? 3 : std::min<std::int64_t>(channels, 2);
}

std::int64_t draw(DeviceId device, std::int64_t number, std::int64_t below) {
  return static_cast<std::int64_t>(mix(std::uint64_t{device} << 32U | static_cast<std::uint64_t>(number)) %
                                   static_cast<std::uint64_t>(below));
}

}  // namespace

Hopping::Hopping(const Pace& pace, std::int64_t channels)
    : period_(pace.period),
      cell_gap_(pace.cell_gap),
      channels_(channels),
      beacon_channels_(beacon_channels_among(channels)) {
  // Messages leave the beacons' channels alone, if enough others are left to get round a fade.
  for (std::int64_t n = 0; n < channels; ++n) {
    const auto channel = static_cast<std::uint8_t>(n);
    if (message_channels() < kEnoughChannels || !carries_beacons(channel)) cell_channels_.push_back(channel);
  }
}

std::uint8_t Hopping::nth_beacon_channel(std::int64_t n) const {
  // Channels side by side fade together, and are jammed together.
  const std::int64_t gaps = std::max<std::int64_t>(beacon_channels_ - 1, 1);
  return static_cast<std::uint8_t>(remainder_of(n, beacon_channels_) * (channels_ - 1) / gaps);
}

bool Hopping::carries_beacons(std::uint8_t channel) const {
  return nth_beacon_channel(divide_up(channel * (beacon_channels_ - 1),
                                      std::max<std::int64_t>(channels_ - 1, 1))) == channel;
}

std::int64_t Hopping::beacon_place(DeviceId device, Nanos time, std::int64_t attempt,
                                   std::uint8_t shunned) const {
  if (shared()) return 0;
  // Each device has its own order, or two that share a slot could meet in every round.
  std::array<std::uint8_t, kRoundsInCycle> order{0, 1, 2, 3, 4, 5};
  auto lots = static_cast<std::uint32_t>(mix(device));
  for (auto left = static_cast<std::uint32_t>(beacon_channels_); left > 1; lots /= left--)
    std::swap(order[left - 1], order[lots % left]);
  const auto place = [&](std::int64_t n) {
    return order[static_cast<std::size_t>(remainder_of(n, beacon_channels_))];
  };
  std::int64_t n = remainder_of(remainder_of(time, cycle()) / period_ + attempt, beacon_channels_);
  const std::int64_t step = n % 2 == 0 ? 1 : -1;  // Those that are left share the turns evenly.
  for (std::int64_t tried = 0; tried < beacon_channels_ && (shunned & 1U << place(n)) != 0; ++tried)
    n += step;
  return place(n);
}

// The two in a cycle must have different channels, as one may have faded.
bool Hopping::is_main_round(DeviceId device, Nanos time) const {
  const std::int64_t round = (remainder_of(time, cycle()) / period_ + device) % kRoundsInCycle;
  return round == 0 || round == (beacon_channels_ == kThinning ? kThinning - 1 : kThinning);
}

Nanos Hopping::cell_phase(DeviceId device) const { return draw(device, cycle() / cell_gap(true), cell_gap_); }

std::uint8_t Hopping::cell_channel(DeviceId device, Nanos time) const {
  const std::int64_t cell =
      remainder_of(time - cell_phase(device) + cell_gap(true) / 2, cycle()) / cell_gap(true);
  return cell_channels_[static_cast<std::size_t>(draw(device, cell, cell_channels()))];
}

Nanos Hopping::next_cell_for_all(DeviceId device, Nanos time) const {
  const Nanos half = period_ / 2;
  for (std::int64_t n = divide_down(time, half);; ++n) {
    const std::int64_t cell = draw(~device, remainder_of(n, 2 * kRoundsInCycle), half / cell_gap_);
    if (const Nanos at = n * half + cell * cell_gap_ + cell_phase(device); at >= time) return at;
  }
}

}  // namespace meshtime
