// Whom one device's frames reach, without following every vehicle of the mine.
#pragma once

#include <vector>

#include "lab/device/board.h"

namespace meshtime::lab::processes {

/// The board says roughly where the vehicles are. Only those that may be near have their routes worked out.
class Surroundings {
 public:
  /// The board and the mine must outlive it.
  Surroundings(const Board& board, Mine& mine, DeviceNumber device)
      : board_(&board), mine_(&mine), device_(device) {}

  /// As `Mine::signals_from`.
  std::vector<Link> signals(Nanos at);

 private:
  void look_around(Nanos at);

  const Board* board_;
  Mine* mine_;
  DeviceNumber device_;
  std::vector<DeviceNumber> vehicles_;  ///< No others are in reach from `from_` to `until_`.
  Nanos from_ = 0;
  Nanos until_ = -1;
};

/// For the conductor, about once a second. Less often only makes the devices look further.
void publish_vehicles(const Board& board, Mine& mine, Nanos at);

}  // namespace meshtime::lab::processes
