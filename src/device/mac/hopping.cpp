#include "device/mac/hopping.h"

#include "common/base/random.h"

namespace meshtime {
namespace {

// With three at each end, any four jammed channels leave two, and so does a fade.
constexpr std::int64_t kMostAtEachEnd = 3;
constexpr std::int64_t kChannelsForThree = 12;

std::int64_t draw(DeviceId device, std::int64_t number, std::int64_t below) {
  return static_cast<std::int64_t>(mix(std::uint64_t{device} << 32U | static_cast<std::uint64_t>(number)) %
                                   static_cast<std::uint64_t>(below));
}

}  // namespace

Hopping::Hopping(const Pace& pace, std::int64_t channels)
    : period_(pace.period),
      cell_gap_(pace.cell_gap),
      channels_(channels),
      beacon_channels_(channels >= kChannelsForThree ? 2 * kMostAtEachEnd
                       : channels >= 4               ? 2
                                                     : 1),
      first_cell_channel_(shared() ? 0 : (beacon_channels_ + 1) / 2),
      cell_channels_(shared() ? 1 : channels - beacon_channels_) {}

std::uint8_t Hopping::nth_beacon_channel(std::int64_t n) const {
  // Channels side by side fade together, so the ends take turns, and each is gone through in twos.
  const std::int64_t place = remainder_of(n, beacon_channels_);
  const std::int64_t at_each_end = (beacon_channels_ + 1) / 2;
  const std::int64_t inward = (at_each_end - place / 2) % at_each_end;
  return static_cast<std::uint8_t>(place % 2 == 0 ? inward : channels_ - 1 - inward);
}

std::uint8_t Hopping::beacon_channel(DeviceId device, Nanos time, std::int64_t attempt) const {
  return nth_beacon_channel(divide_down(time, period_) + device + attempt);
}

Nanos Hopping::cell_phase(DeviceId device) const { return draw(device, cycle() / cell_gap(true), cell_gap_); }

std::uint8_t Hopping::cell_channel(DeviceId device, Nanos time) const {
  const std::int64_t cell =
      remainder_of(time - cell_phase(device) + cell_gap(true) / 2, cycle()) / cell_gap(true);
  return static_cast<std::uint8_t>(first_cell_channel_ + draw(device, cell, cell_channels_));
}

Nanos Hopping::next_cell_for_all(DeviceId device, Nanos time) const {
  const Nanos half = period_ / 2;
  for (std::int64_t n = divide_down(time, half);; ++n) {
    const std::int64_t cell = draw(~device, remainder_of(n, 2 * kRoundsInCycle), half / cell_gap_);
    if (const Nanos at = n * half + cell * cell_gap_ + cell_phase(device); at >= time) return at;
  }
}

}  // namespace meshtime
