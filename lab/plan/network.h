// A drawing's lines, joined into tunnels that all lead from one portal.
#pragma once

#include "lab/plan/drawing.h"

namespace meshtime::planning {

/// A piece of tunnel from one junction or dead end to the next.
struct Run {
  std::size_t from = 0;  ///< Junctions are numbered.
  std::size_t to = 0;
  Path path;
  std::string name;
};

struct Drive {
  std::string name;       ///< Unlike any other's.
  std::vector<Run> runs;  ///< Each goes on from the last. Only the last can end on an earlier drive.
};

struct Network {
  std::vector<Drive> drives;  ///< The first begins at the portal, and each other on an earlier one.
  std::size_t junctions = 0;
  double length_m = 0;
  std::vector<std::string> notes;
};

/// With no `portal`, it takes the highest dead end. Throws BadInput, naming the place, for lines that nearly
/// meet and for separate pieces.
Network join_lines(const Drawing& drawing, double join_m, std::optional<Point> portal);

}  // namespace meshtime::planning
