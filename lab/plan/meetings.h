// Where the lines of a drawing meet.
#pragma once

#include "lab/plan/drawing.h"

namespace meshtime::planning {

struct Mark {
  std::size_t line = 0;
  double metres = 0;
};

/// Where the paths, which are the drawing's lines, end on or cross each other within `join_m`. Throws
/// BadInput where an end misses a line by only a few metres more.
std::vector<std::array<Mark, 2>> meetings_of(const std::vector<Path>& paths, const Drawing& drawing,
                                             double join_m);

/// The metres along a path to its nearest point.
double nearest_on(const Path& path, const Point& point);

/// For people. Only letters, digits and some signs are kept, so that it is plain text in CSV and TOML too.
std::string tunnel_name(std::string_view drawn);

}  // namespace meshtime::planning
