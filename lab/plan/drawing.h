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

/// With no `layers`, it reads them all. `unit_m` overrides the file's.
Drawing read_dxf(std::string_view text, std::optional<double> unit_m, const std::vector<std::string>& layers);
/// CSV with the columns `tunnel`, `x`, `y` and perhaps `z`.
Drawing read_survey_points(std::string_view text, double unit_m);
/// CSV with the columns `name`, `stamps_per_s`, and either `place` or coordinates in the drawing's unit.
std::vector<Sensor> read_sensors(std::string_view text, const Drawing& drawing);

/// Whether it is all on one level.
bool is_flat(const Drawing& drawing);
/// As in `(120.5, 40, -300)`, in the drawing's unit.
std::string point_text(const Point& point, const Drawing& drawing);

/// A line, measured along its length.
class Path {
 public:
  Path() = default;
  explicit Path(const std::vector<Point>& points);

  void extend(const Point& point);
  [[nodiscard]] const std::vector<Point>& points() const { return points_; }
  [[nodiscard]] double metres_to(std::size_t point) const { return metres_[point]; }
  [[nodiscard]] double length_m() const { return metres_.back(); }
  [[nodiscard]] Point at(double metres) const;
  [[nodiscard]] Path between(double from_m, double to_m) const;
  [[nodiscard]] Path reversed() const;

 private:
  std::vector<Point> points_;
  std::vector<double> metres_;
};

/// `share` of the way from one to the other.
Point part_way(const Point& from, const Point& to, double share);

}  // namespace meshtime::planning
