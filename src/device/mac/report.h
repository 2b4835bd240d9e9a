// What waits for the air, and why.
#pragma once

#include <array>
#include <cstdint>

#include "device/mac/air.h"

namespace meshtime {

enum class Waiting : std::uint8_t { nothing, work_or_back_off, beacons, cell, answer, announcement };

struct AirReport {
  std::array<std::uint64_t, 4> messages{};  ///< For groups, for stamps, for health, and in bulk.
  Waiting next_frame = Waiting::nothing;
};

}  // namespace meshtime
