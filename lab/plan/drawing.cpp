#include "lab/plan/drawing.h"

#include <fmt/format.h>

#include <algorithm>

namespace meshtime::planning {

bool is_flat(const Drawing& drawing) {
  return std::ranges::all_of(drawing.lines, [&](const CentreLine& line) {
    return std::ranges::all_of(line.points,
                               [&](const Point& point) { return point[2] == drawing.lines[0].points[0][2]; });
  });
}

std::string point_text(const Point& point, const Drawing& drawing) {
  const double unit = drawing.unit_m;
  return fmt::format("({:.1f}, {:.1f}, {:.1f})", point[0] / unit, point[1] / unit, point[2] / unit);
}

Point part_way(const Point& from, const Point& to, double share) {
  return {from[0] + share * (to[0] - from[0]), from[1] + share * (to[1] - from[1]),
          from[2] + share * (to[2] - from[2])};
}

Path::Path(const std::vector<Point>& points) {
  for (const Point& point : points) extend(point);
}

void Path::extend(const Point& point) {
  constexpr double kSamePointM = 1e-3;
  if (!points_.empty() && distance_m(points_.back(), point) < kSamePointM) return;
  metres_.push_back(points_.empty() ? 0 : length_m() + distance_m(points_.back(), point));
  points_.push_back(point);
}

Point Path::at(double metres) const {
  const auto next = static_cast<std::size_t>(std::ranges::upper_bound(metres_, metres) - metres_.begin());
  if (next == 0) return points_.front();
  if (next == points_.size()) return points_.back();
  return part_way(points_[next - 1], points_[next],
                  (metres - metres_[next - 1]) / (metres_[next] - metres_[next - 1]));
}

Path Path::between(double from_m, double to_m) const {
  Path piece;
  piece.extend(at(from_m));
  for (auto next = std::ranges::upper_bound(metres_, from_m); next != metres_.end() && *next < to_m; ++next)
    piece.extend(points_[static_cast<std::size_t>(next - metres_.begin())]);
  piece.extend(at(to_m));
  return piece;
}

Path Path::reversed() const { return Path({points_.rbegin(), points_.rend()}); }

}  // namespace meshtime::planning
