// Everything that is settled about one host's share of a mine before any process starts.
#pragma once

#include <vector>

#include "lab/run/history.h"
#include "lab/run/mine_folder.h"
#include "lab/run/peers.h"

namespace meshtime::lab::processes {

struct Share {
  /// Checks the machine, then makes the folder ready or takes it up where it was left. Throws BadInput.
  explicit Share(Plan wanted);
  Share(const Share&) = delete;
  Share& operator=(const Share&) = delete;

  /// Where the wall clock puts the run that the folder holds, if there is one.
  [[nodiscard]] std::optional<Epoch> resumed() const;

  const Plan plan;
  Mine mine;
  std::vector<DeviceNumber> devices;  ///< This host's.
  Board board;
  MineFolder folder;
  History history;  ///< Empty for a new run.
};

}  // namespace meshtime::lab::processes
