// When one device's receiver is on, as its neighbours on the same host may read it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "device/mac/radio.h"

namespace meshtime::lab::processes {

/// It only spares a process the datagrams that its radio is sure to miss: the radio model still judges every
/// frame. So it errs towards hearing. One process writes, and nobody waits. All zeros hears everything.
class Ear {
 public:
  /// Takes a plan that is made at `now`, when the counter reads `reading`. Each span is widened by `margin`.
  void plan(std::span<const Listening> spans, Counter reading, Nanos now, Nanos margin);
  /// While `open`, the receiver may be on whatever the plan says.
  void hold_open(bool open) { open_.store(open, std::memory_order_relaxed); }
  /// For any process: a frame on that channel awaits the device, and may make it stay there.
  void expect(std::uint8_t channel) { expected_.fetch_or(bit(channel), std::memory_order_relaxed); }
  void expect_nothing() { expected_.store(0, std::memory_order_relaxed); }

  /// False only if the plan has no span for a frame that starts then.
  [[nodiscard]] bool may_hear(std::uint8_t channel, Nanos start) const;

 private:
  /// In units of 2^14 ns after `from_`. No span ends before an earlier one.
  struct Span {
    std::uint64_t begins : 28;
    std::uint64_t ends : 28;
    std::uint64_t channel : 8;
  };
  static constexpr Nanos kUnit = 1 << 14;
  static constexpr std::uint64_t kLast = (1U << 28U) - 1;

  static std::uint64_t bit(std::uint8_t channel) { return std::uint64_t{1} << (channel % 64U); }

  std::atomic<std::uint64_t> expected_;
  std::atomic<std::uint32_t> version_;  ///< Odd while it is being written.
  std::atomic<std::uint16_t> count_;
  std::atomic<bool> open_;
  std::atomic<Nanos> from_;  ///< Nothing is known outside these two.
  std::atomic<Nanos> until_;
  std::array<std::atomic<std::uint64_t>, 252> spans_;
};

}  // namespace meshtime::lab::processes
