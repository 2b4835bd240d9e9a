#include "lab/run/ticker.h"

#include <chrono>

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kDevicesEachThread = 512;
constexpr std::chrono::microseconds kTick{1000};

// In host time.
constexpr Nanos kStall = 50 * kMillisecond;

void note_tick(const Board& board, Nanos now) {
  HostPace& pace = board.pace();
  const Nanos gap = now - pace.ticked;
  if (gap > board.true_span(kStall)) pace.resumed = now;
  if (gap > board.true_span(kHostPause)) pace.skipped_to = now;
  pace.ticked = now;
}

}  // namespace

Ticker::Ticker(const Board& board, const Scenario& scenario, std::span<const DeviceNumber> devices) {
  const Lockstep lockstep(board, scenario);
  while (lockstep.in_force() && !devices.empty()) {
    const auto share = devices.first(std::min(devices.size(), kDevicesEachThread));
    const bool first = threads_.empty();
    devices = devices.subspan(share.size());
    threads_.emplace_back([&board, lockstep, share, first](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(kTick)) {
        const Nanos now = board.now();
        if (first) note_tick(board, now);
        for (const DeviceNumber device : share) lockstep.wake_if_ready(device, now);
      }
    });
  }
}

}  // namespace meshtime::lab::processes
