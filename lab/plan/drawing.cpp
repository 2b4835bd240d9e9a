#include "lab/plan/drawing.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace meshtime::planning {
namespace {

/// A path that turns back on itself has an end there, as where a heading is drawn out and back.
void add_cut_at_turns(const Path& path, std::vector<Path>& paths) {
  const std::vector<Point>& points = path.points();
  double from_m = 0;
  for (std::size_t turn = 1; turn + 1 < points.size(); ++turn) {
    const auto a_metre_towards = [&](const Point& next) {
      return part_way(points[turn], next, 1 / distance_m(points[turn], next));
    };
    if (distance_m(a_metre_towards(points[turn - 1]), a_metre_towards(points[turn + 1])) > 0.5) continue;
    paths.push_back(path.between(from_m, path.metres_to(turn)));
    from_m = path.metres_to(turn);
  }
  paths.push_back(path.between(from_m, path.length_m()));
}

}  // namespace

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

Path::Path(const std::vector<Point>& points, std::size_t line) {
  for (const Point& point : points) extend(point, line);
}

void Path::extend(const Point& point, std::size_t line) {
  if (!points_.empty() && distance_m(points_.back(), point) < kSamePointM) return;
  metres_.push_back(points_.empty() ? 0 : length_m() + distance_m(points_.back(), point));
  points_.push_back(point);
  lines_.push_back(line);
}

double Path::append(const Path& more) {
  const double apart_m = (points_.empty() ? 0 : length_m()) + more.length_m();
  extend(more.points_.front(), more.first_line());
  for (std::size_t next = 1; next < more.points_.size(); ++next)
    extend(more.points_[next], more.lines_[next]);
  return length_m() - apart_m;
}

Point Path::at(double metres) const {
  const auto next = static_cast<std::size_t>(std::ranges::upper_bound(metres_, metres) - metres_.begin());
  if (next == 0) return points_.front();
  if (next == points_.size()) return points_.back();
  return part_way(points_[next - 1], points_[next],
                  (metres - metres_[next - 1]) / (metres_[next] - metres_[next - 1]));
}

Path Path::between(double from_m, double to_m) const {
  auto next = static_cast<std::size_t>(std::ranges::upper_bound(metres_, from_m) - metres_.begin());
  const auto line = [&] { return lines_[std::min(next, lines_.size() - 1)]; };
  Path piece({at(from_m)}, line());
  for (; next < points_.size() && metres_[next] < to_m; ++next) piece.extend(points_[next], line());
  piece.extend(at(to_m), line());
  return piece;
}

Path Path::reversed() const {
  Path back({points_.back()}, last_line());
  for (std::size_t from = points_.size() - 1; from > 0; --from) back.extend(points_[from - 1], lines_[from]);
  return back;
}

std::vector<Path> paths_of(const Drawing& drawing) {
  const std::vector<CentreLine>& lines = drawing.lines;
  std::vector<bool> used(lines.size());
  std::map<Point, std::vector<std::size_t>> ending_at;
  for (std::size_t line = 0; line < lines.size(); ++line) {
    used[line] = Path(lines[line].points).length_m() == 0;
    if (used[line]) continue;
    ending_at[lines[line].points.front()].push_back(line);
    ending_at[lines[line].points.back()].push_back(line);
  }
  const auto follow = [&](Path& path, Point end) {
    for (;;) {
      const std::vector<std::size_t>& here = ending_at[end];
      if (here.size() != 2 || (used[here[0]] && used[here[1]])) return;
      const std::size_t next = used[here[0]] ? here[1] : here[0];
      used[next] = true;
      std::vector<Point> points = lines[next].points;
      if (points.front() != end) std::ranges::reverse(points);
      for (const Point& point : points) path.extend(point, next);
      end = points.back();
    }
  };
  std::vector<Path> paths;
  for (std::size_t line = 0; line < lines.size(); ++line) {
    if (used[line]) continue;
    used[line] = true;
    Path back = Path(lines[line].points, line).reversed();
    follow(back, lines[line].points.front());
    Path whole = back.reversed();
    follow(whole, lines[line].points.back());
    add_cut_at_turns(whole, paths);
  }
  return paths;
}

}  // namespace meshtime::planning
