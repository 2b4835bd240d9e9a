// From a seed: the tunnels of a mine, dug as its ore lies.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "lab/sweep/dice.h"

namespace meshtime::lab {

enum class Shape : std::uint8_t {
  vein,     ///< Long drives above each other, with few ways between them.
  grid,     ///< Rooms and pillars.
  level,    ///< Two drives with crosscuts close together.
  decline,  ///< One long ramp, with short levels off it.
};
inline constexpr std::array<std::string_view, 4> kShapeNames{"vein", "grid", "level", "decline"};

/// A layout file with exactly that many fixed devices, which must be at least 30.
std::string draw_workings(Dice& dice, Shape shape, int devices, int spacing_m);

}  // namespace meshtime::lab
