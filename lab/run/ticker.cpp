#include "lab/run/ticker.h"

#include <chrono>

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kDevicesEachThread = 512;

// Spans of host time.
constexpr Nanos kTickInLockstep = kMillisecond;
constexpr Nanos kTick = 20 * kMillisecond;
constexpr Nanos kStall = 50 * kMillisecond;

}  // namespace

Ticker::Ticker(const Board& board, const Scenario& scenario, std::span<const DeviceNumber> devices,
               Logbook& logbook)
    : board_(&board), logbook_(&logbook), lockstep_(board, scenario) {
  if (!lockstep_.in_force()) devices = {};
  const std::chrono::nanoseconds tick(lockstep_.in_force() ? kTickInLockstep : kTick);
  while (threads_.empty() || !devices.empty()) {
    const auto share = devices.first(std::min(devices.size(), kDevicesEachThread));
    devices = devices.subspan(share.size());
    threads_.emplace_back([this, share, tick, first = threads_.empty()](const std::stop_token& stop) {
      ask_for_short_turns();
      for (; !stop.stop_requested(); std::this_thread::sleep_for(tick)) {
        const Nanos now = board_->now();
        if (first) note_tick(now);
        for (const DeviceNumber device : share) lockstep_.wake_if_ready(device, now);
      }
    });
  }
}

void Ticker::note_tick(Nanos now) const {
  HostPace& pace = board_->pace();
  const Nanos last = pace.ticked;
  if (now - last > board_->true_span(kStall)) pace.resumed = now;
  if (now - last > board_->true_span(kHostSilence)) {
    pace.skipped_to = now;
    logbook_->add(entry::Paused{std::max<Nanos>(last, 0), now});
  }
  pace.ticked = now;
}

}  // namespace meshtime::lab::processes
