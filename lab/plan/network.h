// A drawing's lines, joined into tunnels that all lead from one portal.
#pragma once

#include "lab/plan/runs.h"

namespace meshtime::planning {

/// Each run goes on from the last. Only the last can end on an earlier drive.
using Drive = std::vector<Run>;

struct Network {
  std::vector<Drive> drives;       ///< The first begins at the portal, and each other on an earlier one.
  std::vector<std::string> names;  ///< Of the drawn lines, as `tunnel_name` gives them.
  std::size_t junctions = 0;
  double length_m = 0;
  std::vector<std::string> notes;  ///< They account for all that was drawn.
};

/// With no `portal`, it takes the highest dead end. Throws BadInput, naming the place, for lines that nearly
/// meet and for separate pieces, and for coordinates that look like degrees.
Network join_lines(const Drawing& drawing, double join_m, std::optional<Point> portal);

}  // namespace meshtime::planning
