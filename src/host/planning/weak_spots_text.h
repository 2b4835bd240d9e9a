// Weak spots for people and for programs.
#pragma once

#include "host/planning/weak_spots.h"

namespace meshtime::planning {

/// For a terminal. Falls that rank below `most` are only counted.
std::vector<std::string> weak_spots_lines(const WeakSpots& spots, std::size_t most);
/// One object: see docs/planning.md.
std::string weak_spots_json(const WeakSpots& spots, const Mesh& mesh);

}  // namespace meshtime::planning
