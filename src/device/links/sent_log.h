// A device's own latest beacons, against which echoes are checked.
#pragma once

#include <array>
#include <optional>

#include "device/wire/beacon.h"

namespace meshtime {

/// Tokens from this one on are left for frames other than beacons.
inline constexpr std::uint32_t kFirstOtherToken = 1U << 31U;

/// The token under which a beacon's transmit timestamp comes back. Never 0.
constexpr std::uint32_t token_of(std::uint64_t sequence) {
  return static_cast<std::uint32_t>(sequence % (kFirstOtherToken - 1)) + 1;
}

struct SentBeacon {
  std::uint64_t sequence = 0;
  std::uint64_t name = 0;
  bool in_turn = false;  ///< It went in the device's slot.
  Counter written;
  std::optional<Counter> at;
  std::size_t frame_bytes = 0;
  std::optional<Counter> stated;  ///< The departure that it gave itself.
};

class SentLog {
 public:
  void add(std::uint64_t name, bool in_turn, Counter now) {
    ++latest_;
    beacons_[latest_ % kEchoReach] = {latest_, name, in_turn, now};
  }
  /// The latest now states this departure, and so has this name.
  void restate(std::optional<Counter> departure, std::uint64_t name) {
    beacons_[latest_ % kEchoReach].stated = departure;
    beacons_[latest_ % kEchoReach].name = name;
  }
  void on_sent(std::uint32_t token, Counter sent, std::size_t frame_bytes) {
    for (SentBeacon& beacon : beacons_) {
      if (beacon.sequence == 0 || token_of(beacon.sequence) != token) continue;
      beacon.at = sent;
      beacon.frame_bytes = frame_bytes;
    }
  }
  void forget_times() {
    for (SentBeacon& beacon : beacons_) beacon.at.reset();
  }

  [[nodiscard]] std::uint64_t latest() const { return latest_; }
  /// The latest beacon whose sequence has this remainder by `kEchoReach`. Its sequence is 0 if there is none.
  [[nodiscard]] const SentBeacon& named(std::uint64_t sequence) const {
    return beacons_[sequence % kEchoReach];
  }
  /// 0 is the latest.
  [[nodiscard]] const SentBeacon& back(std::size_t count) const { return named(latest_ - count); }
  /// Whether the sender of an echo of that beacon missed the latest turn, if the echo shows it.
  [[nodiscard]] std::optional<bool> missed_turn(std::uint64_t echoed) const {
    std::uint64_t turn = 0;
    for (const SentBeacon& beacon : beacons_) turn = std::max(turn, beacon.in_turn ? beacon.sequence : 0);
    return echoed <= turn && named(turn).at ? std::optional(echoed < turn) : std::nullopt;
  }

 private:
  std::array<SentBeacon, kEchoReach> beacons_{};
  std::uint64_t latest_ = 0;
};

}  // namespace meshtime
