// A mine's centre lines and sensors, as its surveyors give them. Errors are BadInput, and name the line.
#pragma once

#include <string_view>

#include "host/planning/mesh.h"

namespace meshtime::planning {

inline constexpr std::size_t kMaxDrawingBytes = std::size_t{256} << 20U;
inline constexpr std::size_t kMaxDrawingPoints = 1'000'000;

struct CentreLine {
  std::string name;  ///< Its layer, or its tunnel. Several lines may share one.
  std::vector<Point> points;
};

struct Drawing {
  std::vector<CentreLine> lines;  ///< In metres.
  double unit_m = 1;              ///< The file's unit.
  std::vector<std::string> notes;
};

struct Sensor {
  std::string name;
  Point position{};
  double stamps_per_s = 0;
};

/// With no `layers`, it reads all that are shown. `unit_m` overrides the file's.
Drawing read_dxf(std::string_view text, std::optional<double> unit_m, const std::vector<std::string>& layers);
/// CSV with the columns `tunnel`, `x`, `y` and perhaps `z`.
Drawing read_survey_points(std::string_view text, double unit_m);
/// CSV with the columns `name`, `stamps_per_s`, and either `place` or coordinates in the drawing's unit.
/// What it had to guess is added to `notes`.
std::vector<Sensor> read_sensors(std::string_view text, const Drawing& drawing,
                                 std::vector<std::string>* notes = nullptr);

/// Whether it is all on one level.
bool is_flat(const Drawing& drawing);
/// As in `(120.5, 40, -300)`, in the drawing's unit.
std::string point_text(const Point& point, const Drawing& drawing);

/// Points that are nearer than this are one.
inline constexpr double kSamePointM = 1e-3;

/// A way along drawn lines, measured along its length.
class Path {
 public:
  Path() = default;
  explicit Path(const std::vector<Point>& points, std::size_t line = 0);

  /// `line` is the number of the drawn line that leads there.
  void extend(const Point& point, std::size_t line);
  /// Returns the metres that closing a gap between the two has added.
  double append(const Path& more);
  [[nodiscard]] const std::vector<Point>& points() const { return points_; }
  [[nodiscard]] double metres_to(std::size_t point) const { return metres_[point]; }
  [[nodiscard]] std::size_t line_to(std::size_t point) const { return lines_[point]; }
  [[nodiscard]] std::size_t first_line() const { return lines_[lines_.size() > 1 ? 1 : 0]; }
  [[nodiscard]] std::size_t last_line() const { return lines_.back(); }
  [[nodiscard]] double length_m() const { return metres_.back(); }
  [[nodiscard]] Point at(double metres) const;
  [[nodiscard]] Path between(double from_m, double to_m) const;
  [[nodiscard]] Path reversed() const;

 private:
  std::vector<Point> points_;
  std::vector<double> metres_;
  std::vector<std::size_t> lines_;
};

/// The drawing's lines, with those that only go on from each other's last point made one path, and
/// cut where they turn back. Lines of no length are left out.
std::vector<Path> paths_of(const Drawing& drawing);

/// `share` of the way from one to the other.
Point part_way(const Point& from, const Point& to, double share);

}  // namespace meshtime::planning
