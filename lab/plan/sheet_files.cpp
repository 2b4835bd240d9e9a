// Reads survey points and sensors as people and spreadsheets save them.
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <map>
#include <set>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/words/words.h"
#include "device/roster/signed_roster.h"
#include "host/provision/sheet.h"
#include "host/provision/zones.h"
#include "lab/plan/drawing.h"

namespace meshtime::planning {
namespace {

constexpr double kMostStampsPerSecond = 1'000;

/// What a column's title says.
struct Title {
  std::string column;
  int doubt = 0;  ///< Of several titles for one column, that with the least is taken.
  std::optional<double> unit_m;
  bool has_remark = false;  ///< It may be a unit that is not known.
};

Title read_title(std::string_view title) {
  // A height may also be that of the roof above the floor.
  static const std::map<std::string, Title> kNames{
      {"x", {"x"}},         {"y", {"y"}},         {"z", {"z"}},           {"easting", {"x"}},
      {"northing", {"y"}},  {"elevation", {"z"}}, {"rl", {"z"}},          {"east", {"x", 1}},
      {"north", {"y", 1}},  {"elev", {"z", 1}},   {"altitude", {"z", 1}}, {"alt", {"z", 1}},
      {"height", {"z", 3}}, {"sensor", {"name"}}};
  static const std::map<std::string, double> kUnits{
      {"m", 1},          {"metres", 1},      {"meters", 1},    {"cm", 0.01},    {"mm", 0.001},
      {"km", 1000},      {"ft", 0.3048},     {"feet", 0.3048}, {"in", 0.0254},  {"foot", 0.3048},
      {"ftus", 0.3048},  {"usft", 0.3048},   {"sft", 0.3048},  {"ift", 0.3048}, {"yd", 0.9144},
      {"yards", 0.9144}, {"inches", 0.0254}, {"dm", 0.1},      {"metre", 1},    {"meter", 1}};
  const std::string keyword = as_keyword(title);
  const bool has_remark = std::ranges::any_of(title, [](unsigned char each) {
    return std::isalnum(each) == 0 &&
           std::string_view(" ._-").find(static_cast<char>(each)) == std::string_view::npos;
  });
  if (kNames.contains(keyword)) return {kNames.at(keyword).column, kNames.at(keyword).doubt, {}, has_remark};
  // As in `Elevation (m)`, `RL [AHD]` or `z_ft`.
  const std::vector<std::string> words = words_of(title);
  if (words.empty() || !kNames.contains(words[0])) return {keyword};
  // Before another word, as in `Elevation (in m)` or `RL (in AHD)`, that one means no inches.
  const auto is_unit = [&](const std::string& word) {
    return kUnits.contains(word) && (word != "in" || &word == &words.back());
  };
  const auto unit = std::ranges::find_if(words, is_unit);
  const bool has_unit = std::ranges::count_if(words, is_unit) == 1;
  if (words_of(title.substr(0, title.find_first_of("(["))).size() >
      (has_unit && unit == words.begin() + 1 ? 2U : 1U))
    return {keyword};
  const Title& known = kNames.at(words[0]);
  return {known.column, known.doubt + 1, has_unit ? std::optional(kUnits.at(*unit)) : std::nullopt,
          has_remark && !has_unit};
}

class Table {
 public:
  /// The header is the first row with all the `needed` columns.
  Table(std::string_view text, const std::vector<std::string_view>& needed) {
    if (!is_utf8(text) || text.find('\0') != std::string_view::npos)
      throw BadInput("it is not UTF-8 text: save it as \"CSV UTF-8\"");
    if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
    const auto is_header = [&](const SheetRow& row) {
      return std::ranges::all_of(needed, [&](std::string_view name) {
        return std::ranges::any_of(row.cells,
                                   [&](auto& cell) { return read_title(cell).column == as_keyword(name); });
      });
    };
    std::string problem = fmt::format("no row has the columns {}", fmt::join(needed, ", "));
    for (const char separator : {',', ';', '\t', '|'}) {
      try {
        rows_ = read_sheet(text, separator);
      } catch (const BadInput& error) {
        if (separator == ',') problem = error.what();
        continue;
      }
      const auto header = std::ranges::find_if(rows_, is_header);
      if (header == rows_.end()) continue;
      header_ = *header;
      rows_.erase(rows_.begin(), header + 1);
      std::erase_if(rows_, [&](const SheetRow& row) { return row.cells == header_.cells; });
      if (rows_.empty()) throw BadInput("there is no row below the header");
      find_columns();
      decimal_commas_ = std::ranges::any_of(rows_, [&](const SheetRow& row) {
        return std::ranges::any_of(std::array{"x", "y", "z"},
                                   [&](auto* axis) { return has_decimal_comma(cell(row, axis)); });
      });
      return;
    }
    throw BadInput(problem);
  }

  [[nodiscard]] bool has(const std::string& column) const { return columns_.contains(column); }

  [[nodiscard]] std::string_view cell(const SheetRow& row, const std::string& column) const {
    if (columns_.count(column) > 1) throw BadInput(fmt::format("two columns are called {}", column));
    const auto found = columns_.find(column);
    return found != columns_.end() && found->second < row.cells.size()
               ? std::string_view(row.cells[found->second])
               : "";
  }

  /// Throws if a title gives its coordinates another unit, and returns a note if one may.
  [[nodiscard]] std::vector<std::string> check_unit(double unit_m) const {
    std::vector<std::string> unknown;
    for (const auto& [column, at] : columns_) {
      if (column == "name") continue;
      const Title title = read_title(header_.cells[at]);
      if (title.has_remark) unknown.push_back(fmt::format("'{}'", printable(header_.cells[at])));
      if (std::abs(title.unit_m.value_or(unit_m) / unit_m - 1) < 1e-4) continue;
      throw BadInput(
          fmt::format("the column '{}' is not in the unit of the lines, which is {} m: give --units, "
                      "and all coordinates in that unit",
                      printable(header_.cells[at]), unit_m));
    }
    if (unknown.empty()) return {};
    return {
        fmt::format("No known unit is in {}, so it is taken to be {} m. If it is not, give --units, and all "
                    "coordinates in "
                    "that unit.",
                    fmt::join(unknown, ", "), unit_m)};
  }

  /// Says which columns of numbers are not among those `used`, and where the heights are from if that is a
  /// guess.
  [[nodiscard]] std::vector<std::string> doubts(const std::set<std::string>& used) const {
    std::vector<std::string> notes;
    std::vector<std::string> unused;
    for (std::size_t at = 0; at < header_.width; ++at) {
      const std::string title = at < header_.cells.size() ? header_.cells[at] : "";
      const Title read = read_title(title);
      if (used.contains(read.column) && columns_.find(read.column)->second == at) {
        if (read.doubt >= 3)
          notes.push_back(fmt::format("The column '{}' is taken for z.", printable(title)));
      } else if (holds_numbers(at)) {
        unused.push_back(title.empty() ? fmt::format("column {}", at + 1)
                                       : fmt::format("'{}'", printable(title)));
      }
    }
    if (!unused.empty()) {
      notes.push_back(fmt::format("Columns of numbers that were not used: {}.{}", fmt::join(unused, ", "),
                                  has("z") ? "" : " If one has the heights, call it z."));
    }
    return notes;
  }

  /// `z` stands in where the table has no such column.
  [[nodiscard]] Point point(const SheetRow& row, double unit_m, double z_m) const {
    const auto read =
        parse_position({cell(row, "x"), cell(row, "y"), has("z") ? cell(row, "z") : "0"}, decimal_commas_);
    if (!read) throw BadInput("the row has no coordinates");
    const auto metres = [&](std::size_t axis) { return static_cast<double>(read->at(axis)) / 1000 * unit_m; };
    return {metres(0), metres(1), has("z") ? metres(2) : z_m};
  }

  void for_each_row(const auto& take) const {
    for (const SheetRow& row : rows_) {
      try {
        if (row.cells.size() > header_.width)
          throw BadInput("the row has more cells than the header: look for a comma too many");
        if (std::ranges::any_of(row.cells, [](const std::string& cell) {
              return std::ranges::count(cell, '\n') > 0 && cell.find_first_of(",;\t|") != std::string::npos;
            }))
          throw BadInput("a quotation mark on an earlier line swallows the rows down to here");
        take(row);
      } catch (const BadInput& error) {
        throw BadInput(on_line(row.line, error.what()));
      }
    }
  }

 private:
  void find_columns() {
    std::map<std::string, int> least_doubt;
    for (std::size_t at = 0; at < header_.cells.size(); ++at) {
      const Title title = read_title(header_.cells[at]);
      int& least = least_doubt.emplace(title.column, title.doubt).first->second;
      if (title.doubt < least) columns_.erase(title.column);
      least = std::min(least, title.doubt);
      if (title.doubt == least) columns_.emplace(title.column, at);
    }
  }

  /// Whether most of its cells that are not empty begin as numbers do.
  [[nodiscard]] bool holds_numbers(std::size_t at) const {
    std::ptrdiff_t lead = 0;
    for (const SheetRow& row : rows_) {
      if (at >= row.cells.size() || row.cells[at].empty()) continue;
      const std::size_t first = row.cells[at].find_first_not_of("+-.\u2212");
      lead +=
          first != std::string::npos && std::isdigit(static_cast<unsigned char>(row.cells[at][first])) != 0
              ? 1
              : -1;
    }
    return lead > 0;
  }

  SheetRow header_;
  std::vector<SheetRow> rows_;
  std::multimap<std::string, std::size_t> columns_;
  bool decimal_commas_ = false;
};

double parse_rate(std::string_view cell) {
  std::string number(cell);
  if (has_decimal_comma(cell) || cell.starts_with("0,")) std::ranges::replace(number, ',', '.');
  const double rate = parse_number<double>(number).value_or(NAN);
  if (!(rate >= 0 && rate <= kMostStampsPerSecond)) {
    throw BadInput(fmt::format("stamps_per_s is '{}', which is not a plain number from 0 to {}, such as 0.1",
                               cell, kMostStampsPerSecond));
  }
  return rate;
}

/// `tunnel@metres`, along the one line of that name.
Point point_at(std::string_view place, const Drawing& drawing) {
  const std::size_t at = place.rfind('@');
  const auto metres =
      at == std::string_view::npos ? std::nullopt : parse_number<double>(trimmed(place.substr(at + 1)));
  if (!metres) throw BadInput(fmt::format("'{}' is not a place: write tunnel@metres", place));
  const std::string name = composed(trimmed(place.substr(0, at)));
  if (const auto lines = std::ranges::count(drawing.lines, name, &CentreLine::name); lines != 1)
    throw BadInput(fmt::format("{} lines are called '{}', so '{}' is not one place: give x, y and z", lines,
                               name, place));
  const Path path(std::ranges::find(drawing.lines, name, &CentreLine::name)->points);
  if (!(*metres >= 0 && *metres <= path.length_m() + 1))
    throw BadInput(fmt::format("the place '{}' does not exist: {} runs from 0 to {:.1f} m", place, name,
                               path.length_m()));
  return path.at(*metres);
}

}  // namespace

Drawing read_survey_points(std::string_view text, double unit_m) {
  const Table table(text, {"tunnel", "x", "y"});
  Drawing drawing{.unit_m = unit_m, .notes = table.doubts({"tunnel", "x", "y", "z"})};
  std::ranges::move(table.check_unit(unit_m), std::back_inserter(drawing.notes));
  std::map<std::string, std::size_t> numbers;
  table.for_each_row([&](const SheetRow& row) {
    const std::string name = composed(table.cell(row, "tunnel"));
    if (name.empty()) throw BadInput("the row names no tunnel");
    const auto [number, is_new] = numbers.emplace(name, drawing.lines.size());
    if (is_new) drawing.lines.push_back({name});
    drawing.lines[number->second].points.push_back(table.point(row, unit_m, 0));
  });
  for (const CentreLine& line : drawing.lines) {
    if (line.points.size() < 2)
      throw BadInput(fmt::format("the tunnel '{}' has only one point", printable(line.name)));
    // It may be a shaft, whose heights were not read.
    if (std::ranges::count(line.points, line.points[0]) == std::ssize(line.points)) {
      drawing.notes.push_back(
          fmt::format("Left out, as all its points are at one place: '{}'.", printable(line.name)));
    }
  }
  return drawing;
}

std::vector<Sensor> read_sensors(std::string_view text, const Drawing& drawing,
                                 std::vector<std::string>* notes) {
  const Table table(text, {"name", "stamps_per_s"});
  const std::vector<std::string> doubts = table.check_unit(drawing.unit_m);
  if (notes != nullptr) std::ranges::copy(doubts, std::back_inserter(*notes));
  const bool needs_z = !table.has("z") && !is_flat(drawing);
  std::vector<Sensor> sensors;
  std::set<std::string> names;
  table.for_each_row([&](const SheetRow& row) {
    Sensor sensor{checked_text("name", table.cell(row, "name"), kMaxPlaceBytes),
                  {},
                  parse_rate(table.cell(row, "stampspers"))};
    if (sensor.name.empty()) throw BadInput("the row names no sensor");
    if (!names.insert(sensor.name).second)
      throw BadInput(fmt::format("there is already a sensor '{}'", sensor.name));
    if (!table.cell(row, "x").empty() || !table.cell(row, "y").empty()) {
      if (needs_z) throw BadInput("the mine has several levels, so a sensor needs a z too");
      sensor.position = table.point(row, drawing.unit_m, drawing.lines.at(0).points.at(0)[2]);
    } else if (!table.cell(row, "place").empty()) {
      sensor.position = point_at(table.cell(row, "place"), drawing);
    } else {
      throw BadInput("the row needs x, y and z, or a place such as decline@300");
    }
    sensors.push_back(std::move(sensor));
  });
  return sensors;
}

}  // namespace meshtime::planning
