// From a seed: a mine of batteries at work, first in calm and then through an accident.
#pragma once

#include <cstdint>
#include <string>

#include "lab/sweep/workings.h"

namespace meshtime::lab {

struct WorkingMine {
  Shape shape = Shape::vein;
  std::string toml;  ///< It calls its layout `mine-SEED.csv`.
  std::string layout_csv;
  Nanos calm_until = 0;
};

struct WorkingOptions {
  bool small = false;  ///< 40 to 80 devices, in place of 100 to 400.
  bool calm = false;   ///< The same mine, but it ends where its accident would begin.
};

/// Seeds take the shapes in turn.
WorkingMine draw_working_mine(std::uint64_t seed, WorkingOptions options = {});

}  // namespace meshtime::lab
