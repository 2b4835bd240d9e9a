// Dime reads the groups. Its own entities hold floats, which are half a metre apart on a national grid.
#include <dime/Input.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <memory>
#include <numbers>
#include <set>
#include <utility>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/words/words.h"
#include "device/roster/signed_roster.h"
#include "host/provision/sheet.h"
#include "lab/plan/drawing.h"
#include "lab/plan/dxf_text.h"
#include "lab/plan/omissions.h"

namespace meshtime::planning {
namespace {

constexpr double kLargestNumber = 1e12;
constexpr double kArcStep = std::numbers::pi / 18;

struct Group {
  int code = 0;
  std::string value;
  std::size_t line = 0;

  [[nodiscard]] double number() const {
    const double read =
        parse_number<double>(std::string_view(value).substr(value.starts_with('+') ? 1 : 0)).value_or(NAN);
    if (!(std::abs(read) <= kLargestNumber))
      throw BadInput(on_line(line, fmt::format("group {} does not hold a number of at most 1e12", code)));
    return read;
  }
};

/// The groups from one of code 0 to the next.
struct Entity {
  std::string type;
  std::size_t line = 0;
  std::vector<Group> groups;

  [[nodiscard]] const Group* find(int code) const {
    const auto found = std::ranges::find(groups, code, &Group::code);
    return found == groups.end() ? nullptr : &*found;
  }
  [[nodiscard]] double number(int code, double otherwise = 0) const {
    return find(code) != nullptr ? find(code)->number() : otherwise;
  }
  [[nodiscard]] std::string text(int code) const { return find(code) != nullptr ? find(code)->value : ""; }
  [[nodiscard]] bool has_flag(unsigned bits) const {
    return (static_cast<unsigned>(std::llround(number(70))) & bits) != 0;
  }
  [[nodiscard]] Point point(int code) const { return {number(code), number(code + 10), number(code + 20)}; }
};

/// Dime copies numbers and lines into buffers of 512 and 4,096 bytes, and checks neither.
void refuse_what_overflows(std::string_view text) {
  std::size_t line = 1;
  std::size_t letters = 0;
  std::size_t digits = 0;
  for (const char letter : text) {
    line += letter == '\n' ? 1 : 0;
    letters = letter == '\n' || letter == '\r' ? 0 : letters + 1;
    digits = std::isxdigit(static_cast<unsigned char>(letter)) != 0 ? digits + 1 : 0;
    if (letter == '\0') throw BadInput("this is no ASCII DXF file: save it as one, not as DWG or binary DXF");
    if (letters > 4'000 || digits > 500) throw BadInput(on_line(line, "this line is too long for DXF"));
  }
}

void for_each_entity(std::string_view text, const auto& take) {
  refuse_what_overflows(text);
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  std::string copy = std::string(text) + "\n";
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fmemopen(copy.data(), copy.size(), "rb"), std::fclose);
  dimeInput input;
  ensure(file && input.setFileHandle(file.get()), "dime reads from memory");
  Entity entity;
  for (int32 code = 0; input.readGroupCode(code);) {
    const auto line = static_cast<std::size_t>(input.getFilePosition()) + 1;
    const char* const read = input.readString();
    if (read == nullptr) break;
    const std::string value(trimmed(read));
    if (code != 0) {
      entity.groups.push_back({code, value, line});
      continue;
    }
    take(entity);
    if (value == "EOF") return;
    entity = {value, line};
  }
  throw BadInput(on_line(static_cast<std::size_t>(input.getFilePosition()) + 1,
                         "a DXF group code should be here: the file is damaged, cut short or no DXF"));
}

Point cross(const Point& a, const Point& b) {
  const Point product{a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
  return part_way({}, product, 1 / distance_m({}, product));
}

/// From a flat entity's own axes to the world's, by DXF's arbitrary axis algorithm.
void to_world(const Entity& entity, std::vector<Point>& points) {
  const Point normal{entity.number(210), entity.number(220), entity.number(230, 1)};
  if (distance_m({}, normal) < 1e-9) throw BadInput(on_line(entity.line, "its extrusion has no direction"));
  const Point z = part_way({}, normal, 1 / distance_m({}, normal));
  const bool upright = std::abs(z[0]) < 1.0 / 64 && std::abs(z[1]) < 1.0 / 64;
  const Point x = cross(upright ? Point{0, 1, 0} : Point{0, 0, 1}, z);
  const Point y = cross(z, x);
  for (Point& point : points) {
    const Point own = point;
    for (std::size_t axis = 0; axis < 3; ++axis)
      point.at(axis) = own[0] * x.at(axis) + own[1] * y.at(axis) + own[2] * z.at(axis);
  }
}

/// Appends the arc that turns so far about the centre from the last point.
void add_arc(std::vector<Point>& points, const Point& centre, double turn) {
  const double x = points.back()[0] - centre[0];
  const double y = points.back()[1] - centre[1];
  const int steps = static_cast<int>(std::abs(turn) / kArcStep) + 1;
  for (int step = 1; step <= steps; ++step) {
    const double angle = turn * step / steps;
    points.push_back({centre[0] + x * std::cos(angle) - y * std::sin(angle),
                      centre[1] + x * std::sin(angle) + y * std::cos(angle), centre[2]});
  }
}

struct Vertex {
  Point at{};
  double bulge = 0;  ///< The tangent of a quarter of the turn on the way to the next.
};

std::vector<Point> points_of(std::vector<Vertex> vertices, bool closed) {
  if (vertices.empty()) return {};
  if (closed) vertices.push_back(vertices.front());
  std::vector<Point> points{vertices.front().at};
  for (std::size_t next = 1; next < vertices.size(); ++next) {
    const auto& [from, bulge] = vertices[next - 1];
    const Point& to = vertices[next].at;
    if (std::abs(bulge) > 1e-4 && std::abs(bulge) < 1e4) {
      const double aside = (1 - bulge * bulge) / (4 * bulge);
      const Point middle = part_way(from, to, 0.5);
      add_arc(points, {middle[0] - aside * (to[1] - from[1]), middle[1] + aside * (to[0] - from[0]), from[2]},
              4 * std::atan(bulge));
      points.pop_back();
    }
    points.push_back(to);
  }
  return points;
}

class DxfReader {
 public:
  explicit DxfReader(const std::vector<std::string>& layers) {
    for (const std::string& layer : layers) chosen_.emplace(fold_case(layer), layer);
  }

  void take(const Entity& entity) {
    if (entity.type == "SECTION") section_ = entity.text(2);
    if (entity.type == "SECTION" && section_ == "HEADER") read_header(entity);
    if (section_ == "TABLES" && entity.type == "LAYER") read_layer(entity);
    if (section_ != "ENTITIES" || entity.type == "SECTION") return;
    if (polyline_ && entity.type == "VERTEX") {
      constexpr unsigned kSplineFrame = 16;
      if (!entity.has_flag(kSplineFrame)) vertices_.push_back({entity.point(10), entity.number(42)});
      return;
    }
    if (polyline_) end_polyline();
    // The last three are parts of the entity before them.
    if (entity.type == "ENDSEC" || entity.type == "SEQEND" || entity.type == "VERTEX" ||
        entity.type == "ATTRIB")
      return;
    if (const std::string reason = reason_to_skip(entity); !reason.empty()) return skip(entity, reason);
    take_drawn(entity);
  }

  Drawing finish(std::optional<double> unit_m) {
    for (std::string& note : skipped_.notes()) drawing_.notes.push_back(std::move(note));
    const auto refuse = [&](const std::string& cause) {
      drawing_.notes.insert(drawing_.notes.begin(), cause);
      throw BadInput(fmt::to_string(fmt::join(drawing_.notes, "\n")));
    };
    if (drawing_.lines.empty()) {
      refuse(fmt::format("it has no LINE, ARC, LWPOLYLINE or POLYLINE{}, outside blocks",
                         chosen_.empty() ? " that is shown" : " on those layers"));
    }
    for (const auto& [key, name] : chosen_) {
      if (!with_lines_.contains(key)) refuse(fmt::format("no line is on the layer '{}'", name));
    }
    // By the values of $INSUNITS.
    const std::map<int, double> units{{1, 0.0254}, {2, 0.3048},  {4, 0.001}, {5, 0.01},          {6, 1},
                                      {7, 1000},   {10, 0.9144}, {14, 0.1},  {21, 1200.0 / 3937}};
    if (!unit_m && !units.contains(units_)) {
      throw BadInput(
          fmt::format("its unit is unknown, as $INSUNITS in its header is {}: give --units m, mm or ft",
                      units_ == 0 ? "absent or 0" : std::to_string(units_)));
    }
    drawing_.unit_m = unit_m ? *unit_m : units.at(units_);
    for (CentreLine& line : drawing_.lines) {
      for (Point& point : line.points) point = part_way({}, point, drawing_.unit_m);
    }
    return std::move(drawing_);
  }

 private:
  struct Layer {
    std::string name;
    std::string key;  ///< The same in any letter case, as DXF's layers are.
  };

  /// The layer that a group of the entity names.
  const Layer& layer_of(const Entity& entity, int code = 8) {
    const std::string stored = entity.text(code);
    if (const auto known = layers_.find(stored); known != layers_.end()) return known->second;
    const std::string encoding = dxf_encoding(version_, code_page_);
    std::optional<std::string> name = decode_dxf_text(stored, encoding);
    if (!name) {
      name.emplace();
      for (const std::uint8_t byte : bytes_of(stored))
        *name += byte < 0x80 ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
      if (drawing_.notes.empty()) {
        drawing_.notes.push_back(fmt::format(
            "Not all names of layers are {} text, as the header says, such as '{}': save the file "
            "as DXF 2007 or later.",
            printable(encoding), printable(*name)));
      }
    }
    return layers_[stored] = {composed(*name), fold_case(*name)};
  }

  void read_header(const Entity& header) {
    for (std::size_t next = 1; next < header.groups.size(); ++next) {
      const std::string& variable = header.groups[next - 1].value;
      const Group& group = header.groups[next];
      if (variable == "$INSUNITS") units_ = static_cast<int>(std::clamp(group.number(), -1.0, 1000.0));
      if (variable == "$ACADVER") version_ = group.value;
      if (variable == "$DWGCODEPAGE") code_page_ = group.value;
    }
  }

  void read_layer(const Entity& layer) {
    constexpr unsigned kFrozen = 1;
    if (layer.has_flag(kFrozen) || layer.number(62) < 0) hidden_.insert(layer_of(layer, 2).key);
  }

  /// Empty for an entity that is wanted.
  std::string reason_to_skip(const Entity& entity) {
    const std::string& key = layer_of(entity).key;
    if (entity.number(67) == 1) return "in paper space";
    if (!chosen_.empty() && !chosen_.contains(key)) return "on layers that --layer does not name";
    if (chosen_.empty() && hidden_.contains(key))
      return "on layers that are frozen or off, unless --layer names them";
    return entity.number(60) == 1 ? "that are invisible" : "";
  }

  void skip(const Entity& entity, const std::string& reason) {
    skipped_.add("entities " + reason, layer_of(entity).name, 1);
  }

  void take_drawn(const Entity& entity) {
    constexpr unsigned kMeshes = 16 | 64;
    if (entity.type == "LINE") {
      add(entity, {entity.point(10), entity.point(11)}, false);
    } else if (entity.type == "ARC") {
      const double from = entity.number(50) * std::numbers::pi / 180;
      const double apart = entity.number(51) - entity.number(50);
      // Angles that are a whole turn apart make a circle, and equal ones nothing.
      const bool is_whole = std::abs(apart) > 180 && std::abs(std::remainder(apart, 360)) < 1e-9;
      const double degrees = is_whole ? 360 : std::fmod(std::fmod(apart, 360) + 360, 360);
      const Point centre = entity.point(10);
      const double radius = entity.number(40);
      std::vector points{
          Point{centre[0] + radius * std::cos(from), centre[1] + radius * std::sin(from), centre[2]}};
      add_arc(points, centre, degrees * std::numbers::pi / 180);
      add(entity, std::move(points), true);
    } else if (entity.type == "LWPOLYLINE") {
      std::vector<Vertex> vertices;
      const double elevation = entity.number(38);
      for (const Group& group : entity.groups) {
        if (group.code == 10) vertices.push_back({{group.number(), 0, elevation}});
        if (group.code == 20 && !vertices.empty()) vertices.back().at[1] = group.number();
        if (group.code == 42 && !vertices.empty()) vertices.back().bulge = group.number();
      }
      add(entity, points_of(std::move(vertices), entity.has_flag(1)), true);
    } else if (entity.type == "POLYLINE" && !entity.has_flag(kMeshes)) {
      polyline_ = entity;
    } else if (entity.type == "SPLINE" || entity.type == "HELIX") {
      throw BadInput(
          on_line(entity.line, fmt::format("a {} may be a tunnel, but is not read: convert it to a "
                                           "polyline, or leave its layer out with --layer",
                                           entity.type)));
    } else if (entity.type == "POLYLINE") {
      skip(entity, "that are meshes");
    } else if (entity.type == "INSERT") {
      skip(entity, "that are blocks, which must be exploded to be read");
    } else if (entity.type == "CIRCLE" || entity.type == "ELLIPSE" || entity.type == "MLINE") {
      skip(entity, "of the type " + entity.type);
    } else {
      skip(entity, "that are no lines, such as text");
    }
  }

  void end_polyline() {
    constexpr unsigned kIn3d = 8;
    const Entity entity = std::move(*std::exchange(polyline_, std::nullopt));
    const bool flat = !entity.has_flag(kIn3d);
    // The height of a flat one is its own, but some programs put it in the vertices.
    const double elevation = entity.number(30);
    for (Vertex& vertex : vertices_) {
      if (flat && elevation != 0) vertex.at[2] = elevation;
    }
    add(entity, points_of(std::exchange(vertices_, {}), entity.has_flag(1)), flat);
  }

  void add(const Entity& entity, std::vector<Point> points, bool flat) {
    if (std::ranges::all_of(points, [&](const Point& point) { return distance_m(point, points[0]) < 1e-9; }))
      return skip(entity, "of no length");
    if (flat) to_world(entity, points);
    points_ += points.size();
    if (points_ > kMaxDrawingPoints)
      throw BadInput(
          fmt::format("its lines have over {} points: choose layers with --layer", kMaxDrawingPoints));
    const Layer& layer = layer_of(entity);
    with_lines_.insert(layer.key);
    drawing_.lines.push_back({layer.name, std::move(points)});
  }

  std::map<std::string, std::string> chosen_;  ///< By key, as are the next two.
  std::set<std::string> hidden_;
  std::set<std::string> with_lines_;
  std::map<std::string, Layer> layers_;  ///< By the name as it is stored.
  std::string section_;
  std::string version_;
  std::string code_page_;
  int units_ = 0;
  std::optional<Entity> polyline_;
  std::vector<Vertex> vertices_;
  std::size_t points_ = 0;
  Omissions skipped_{""};
  Drawing drawing_;
};

}  // namespace

Drawing read_dxf(std::string_view text, std::optional<double> unit_m,
                 const std::vector<std::string>& layers) {
  DxfReader reader(layers);
  for_each_entity(text, [&](const Entity& entity) { reader.take(entity); });
  return reader.finish(unit_m);
}

}  // namespace meshtime::planning
