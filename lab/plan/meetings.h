// Where the lines of a drawing meet.
#pragma once

#include "lab/plan/drawing.h"

namespace meshtime::planning {

/// Two tunnels' centre lines are further apart than this, or there is no rock between them.
inline constexpr double kNearlyM = 4;

struct Mark {
  std::size_t path = 0;
  double metres = 0;
};

/// Where one path comes close to another, or to another part of itself.
struct Approach {
  Mark from;
  Mark to;
  double apart_m = 0;
  bool crosses = false;  ///< Otherwise `from` is an end or a bend.
};

/// Both leave out places that are a short walk from each other, such as those on each side of a junction.
struct Meetings {
  std::vector<Approach> joins;   ///< Within `join_m`.
  std::vector<Approach> misses;  ///< Ends, bends and crossings within `kNearlyM`, the nearest first.
};
Meetings meetings_of(const std::vector<Path>& paths, double join_m);

/// The metres along a path to its nearest point.
double nearest_on(const Path& path, const Point& point);

/// For people. Only letters, digits and some signs are kept, so that it is plain text in CSV and TOML too.
std::string tunnel_name(std::string_view drawn);

}  // namespace meshtime::planning
