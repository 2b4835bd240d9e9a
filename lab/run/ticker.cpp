#include "lab/run/ticker.h"

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kDevicesEachThread = 512;

// Spans of host time.
constexpr Nanos kTickInLockstep = kMillisecond;
constexpr Nanos kTick = 20 * kMillisecond;
constexpr Nanos kFerryTick = 250 * kMicrosecond;
constexpr Nanos kStall = 50 * kMillisecond;

/// A gap between ticks may be a pause, which excuses the devices, or an overload, which does not. The kernel
/// tells them apart: a thread that is frozen neither runs nor waits to.
class Demand {
 public:
  /// For how long the thread that made it has wanted a processor since the last call. Where the kernel does
  /// not say, that may have been all the time.
  Nanos take() {
    std::array<char, 96> text{};
    if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return take(host_now().ns);
    char* rest = nullptr;
    const Nanos ran = std::strtoll(text.data(), &rest, 10);
    const Nanos waited = std::strtoll(rest, &rest, 10);
    const bool counted = std::strtoll(rest, nullptr, 10) > 0;
    return take(counted ? ran + waited : host_now().ns);
  }

 private:
  Nanos take(Nanos total) { return total - std::exchange(total_, total).value_or(total); }

  Descriptor file_{open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
  std::optional<Nanos> total_;
};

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
      for (Demand demand; !stop.stop_requested(); std::this_thread::sleep_for(tick)) {
        Nanos now = board_->now();
        if (first) {
          // A wait between the two readings belongs to this gap in both.
          Nanos starved = demand.take();
          for (Nanos more = starved; more > kStall; starved += more) {
            now = board_->now();
            more = demand.take();
          }
          note_tick(now, starved);
        }
        for (const DeviceNumber device : share) lockstep_.wake_if_ready(device, now);
      }
    });
  }
}

void Ticker::drive(Ferry& ferry) {
  threads_.emplace_back([this, &ferry](const std::stop_token& stop) {
    ask_for_short_turns();
    // It is never woken by a datagram, as thousands come in a second.
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::nanoseconds(kFerryTick))) {
      ferry.land(board_->now());
      ferry.cross(board_->now());
    }
  });
}

void Ticker::note_tick(Nanos now, Nanos starved) const {
  HostPace& pace = board_->pace();
  const Nanos last = pace.ticked;
  if (now - last > board_->true_span(kStall)) pace.resumed = now;
  if (now - last > board_->true_span(kHostSilence + starved)) {
    const Nanos thawed = starved > kHostSilence ? now - board_->true_span(starved) : now;
    pace.skipped_to = thawed;
    logbook_->add(entry::Paused{std::max<Nanos>(last, 0), thawed});
  }
  pace.ticked = now;
}

}  // namespace meshtime::lab::processes
