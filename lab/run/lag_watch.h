// How far one host's devices in lockstep are behind true time.
#pragma once

#include <map>
#include <string>

#include "lab/device/lockstep.h"
#include "lab/run/hosts.h"
#include "lab/run/logbook.h"

namespace meshtime::lab::processes {

class LagWatch {
 public:
  /// The board and the devices must outlive it.
  LagWatch(const Board& board, const Scenario& scenario, std::span<const DeviceNumber> devices)
      : board_(&board), lockstep_(board, scenario), devices_(devices) {}

  /// Call it several times a second.
  void look();

  /// The span in which the devices were behind, if they have been since the last call.
  [[nodiscard]] std::optional<entry::Behind> take_spell() { return std::exchange(spell_, std::nullopt); }

  /// For the line of progress, and for the report. Each is empty unless the lag is, or was, a second or more.
  [[nodiscard]] std::string now_behind();
  [[nodiscard]] std::string ever_behind(HostIndex host) const;

 private:
  /// How often a device has been the furthest behind since the last line of progress.
  struct Blame {
    int looks = 0;
    int awaiting = 0;  ///< Those at which it waited for a datagram, and not for a processor.
  };

  const Board* board_;
  Lockstep lockstep_;
  std::span<const DeviceNumber> devices_;
  std::map<DeviceNumber, Blame> blame_;
  std::optional<entry::Behind> spell_;
  Nanos behind_ = 0;
  Nanos most_behind_ = 0;
  Nanos last_behind_ = 0;
};

}  // namespace meshtime::lab::processes
