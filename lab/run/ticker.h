// The passing of time on one host.
#pragma once

#include <thread>
#include <vector>

#include "lab/device/ferry.h"
#include "lab/run/logbook.h"

namespace meshtime::lab::processes {

/// While it lives, threads of its own wake each device in lockstep whose step has fallen due. A device's own
/// timer could not know whether its neighbours are ready. It also notices when the whole host was paused.
class Ticker {
 public:
  /// The board's clock must be set. All the arguments must outlive it.
  Ticker(const Board& board, const Scenario& scenario, std::span<const DeviceNumber> devices,
         Logbook& logbook);

  /// Runs it on one more thread. It must outlive this.
  void drive(Ferry& ferry);

 private:
  /// `starved` is the host time for which the thread has waited for a processor since its last tick.
  void note_tick(Nanos now, Nanos starved) const;

  const Board* board_;
  Logbook* logbook_;
  Lockstep lockstep_;
  std::vector<std::jthread> threads_;
};

}  // namespace meshtime::lab::processes
