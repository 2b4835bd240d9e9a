// Which channel a device uses when. It all follows from the device's number and its own uptime, so it needs
// no common time, and does not change with the device's group.
#pragma once

#include "common/base/deadline.h"
#include "device/mac/pace.h"

namespace meshtime {

constexpr Nanos remainder_of(Nanos time, Nanos step) {
  const Nanos rest = time % step;
  return rest < 0 ? rest + step : rest;
}
/// The same, but between -step / 2 and step / 2.
constexpr Nanos centred(Nanos time, Nanos step) { return remainder_of(time + step / 2, step) - step / 2; }

/// Beacons have a few channels, spread over the band, and messages have them all. A `time` is the uptime of
/// the device in question, up to whole cycles.
class Hopping {
 public:
  /// After this many, the pattern repeats. Beacons have no more channels than this.
  static constexpr std::int64_t kRoundsInCycle = 6;
  /// A vehicle in heavy traffic speaks in one round of so many.
  static constexpr std::int64_t kThinning = 3;

  Hopping(const Pace& pace, std::int64_t channels);

  /// Each turn takes the next channel, and so does each further attempt at one turn. Those whose bits are set
  /// in `shunned` are left out.
  [[nodiscard]] std::int64_t beacon_place(DeviceId device, Nanos time, std::int64_t attempt,
                                          std::uint8_t shunned) const;
  [[nodiscard]] std::uint8_t beacon_channel(DeviceId device, Nanos time, std::int64_t attempt,
                                            std::uint8_t shunned) const {
    return nth_beacon_channel(beacon_place(device, time, attempt, shunned));
  }
  [[nodiscard]] std::uint8_t nth_beacon_channel(std::int64_t n) const;
  /// Whether it speaks in that round even when its turns are thinned out.
  [[nodiscard]] bool is_main_round(DeviceId device, Nanos time) const;
  /// A device's cells are this far past each multiple of `Pace::cell_gap`, as all may have started at once.
  [[nodiscard]] Nanos cell_phase(DeviceId device) const;
  /// One that is alert has cells between those too.
  [[nodiscard]] Nanos cell_gap(bool alert) const { return alert ? cell_gap_ / Pace::kAlertCells : cell_gap_; }
  /// For the cell nearest to `time`.
  [[nodiscard]] std::uint8_t cell_channel(DeviceId device, Nanos time) const;
  /// A device has two cells in each round for sending to all. This is the time of the first from `time` on.
  [[nodiscard]] Nanos next_cell_for_all(DeviceId device, Nanos time) const;

  [[nodiscard]] std::int64_t beacon_channels() const { return beacon_channels_; }
  /// Those that carry no beacons.
  [[nodiscard]] std::int64_t message_channels() const { return channels_ - beacon_channels_; }
  /// How many channels have cells.
  [[nodiscard]] std::int64_t cell_channels() const { return std::ssize(cell_channels_); }
  [[nodiscard]] ByteView channels_of_cells() const { return cell_channels_; }
  [[nodiscard]] bool carries_beacons(std::uint8_t channel) const;
  /// Whether beacons and messages have but one channel.
  [[nodiscard]] bool shared() const { return channels_ == 1; }
  /// Whether neighbours can mostly exchange messages at once without spoiling each other's.
  [[nodiscard]] bool roomy() const { return channels_ >= kEnoughChannels; }
  [[nodiscard]] Nanos cycle() const { return kRoundsInCycle * period_; }
  [[nodiscard]] Nanos phase_unit() const { return divide_up(cycle(), 1 << 16); }
  [[nodiscard]] std::uint16_t phase_of(Uptime time) const {
    return static_cast<std::uint16_t>(remainder_of(time.ns, cycle()) / phase_unit());
  }
  [[nodiscard]] Nanos time_of(std::uint16_t phase) const { return phase * phase_unit() + phase_unit() / 2; }

 private:
  static constexpr std::int64_t kEnoughChannels = 4;

  Nanos period_;
  Nanos cell_gap_;
  std::int64_t channels_;
  std::int64_t beacon_channels_;
  Bytes cell_channels_;
};

}  // namespace meshtime
