#include "host/provision/zones.h"

#include <fmt/format.h>

#include <cmath>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/words/words.h"
#include "host/provision/sheet.h"

namespace meshtime {
namespace {

/// Leaves out pieces that are empty.
std::vector<std::string_view> pieces(std::string_view text, char separator) {
  std::vector<std::string_view> found;
  for (std::size_t start = 0, end = 0; start < text.size(); start = end + 1) {
    end = std::min(text.find(separator, start), text.size());
    if (const std::string_view piece = trimmed(text.substr(start, end - start)); !piece.empty())
      found.push_back(piece);
  }
  return found;
}

/// As a spreadsheet shows a formula that has failed, or as people fill a cell that they cannot.
bool stands_for_nothing(std::string_view zone) {
  const ZonePath path = zone_path(zone);
  const std::array blanks{"", "n/a", "n a", "na", "nan", "none", "null", "unknown", "tbd", "tbc"};
  const bool is_error = zone.starts_with('#') && zone.find_first_of("0123456789") != 1;
  return is_error || std::ranges::count(path, "") > 0 ||
         std::ranges::count(blanks, fmt::to_string(fmt::join(path, "/"))) > 0;
}

/// Without its unit, and with a plain sign.
std::string bare_number(std::string_view cell) {
  if (cell.starts_with('+')) cell.remove_prefix(1);
  if (cell.ends_with('m')) cell.remove_suffix(1);
  std::string text(trimmed(cell));
  if (const std::string_view minus = "\u2212"; text.starts_with(minus)) text.replace(0, minus.size(), "-");
  return text;
}

bool may_mark_thousands(std::string_view number, char mark) {
  if (number.starts_with('-')) number.remove_prefix(1);
  const std::size_t at = number.find(mark);
  return at <= 3 && number.size() == at + 4 && number[0] != '0';
}

std::int64_t parse_metres(std::string_view cell, bool decimal_commas) {
  std::string text = bare_number(cell);
  if (may_mark_thousands(text, decimal_commas ? '.' : ','))
    throw BadInput(fmt::format(
        "the mark in '{}' may be for decimals or thousands: write all coordinates with a decimal point",
        cell));
  std::ranges::replace(text, ',', '.');
  const double millimetres = parse_number<double>(text).value_or(NAN) * 1e3;
  if (std::abs(millimetres) <= static_cast<double>(kMaxCoordinate)) return std::llround(millimetres);
  throw BadInput(
      fmt::format("'{}' is no coordinate: write metres, such as -1250.5, with no mark for thousands", cell));
}

}  // namespace

ZonePath zone_path(std::string_view zone) {
  ZonePath path;
  for (const std::string_view part : pieces(zone, '/'))
    path.push_back(fmt::to_string(fmt::join(words_of(part), " ")));
  return path;
}

// Any break between words may be meant for a `/`, as in `level 3 east` or `level-3 > east`.
bool lies_in(const ZonePath& inner, const ZonePath& outer) {
  const auto words = [](const ZonePath& path) { return fmt::format("{} ", fmt::join(path, " ")); };
  return words(inner).starts_with(words(outer));
}

bool covers(const std::vector<std::string>& outer, const std::vector<std::string>& inner) {
  const auto is_covered = [&](const std::string& zone) {
    return std::ranges::any_of(outer,
                               [&](const auto& each) { return lies_in(zone_path(zone), zone_path(each)); });
  };
  return outer.empty() || (!inner.empty() && std::ranges::all_of(inner, is_covered));
}

std::vector<std::string> parse_zones(std::string_view text) {
  const std::string line = checked_text("list of zones", text, kMaxZonesBytes);
  // Read as one zone, several would leave the device out of each.
  if (const std::size_t mark = line.find_first_of(",|\\"); mark != std::string::npos) {
    throw BadInput(
        fmt::format("the `{}` in the zones '{}' is unclear: put `;` between zones and `/` between "
                    "the parts of one, as in level-3/east; ramp",
                    line[mark], line));
  }
  std::map<ZonePath, std::string> zones;
  for (const std::string_view zone : pieces(line, ';')) {
    if (stands_for_nothing(zone))
      throw BadInput(
          fmt::format("'{}' is no name for a zone: leave it empty if the device may be anywhere", zone));
    zones.emplace(zone_path(zone), fmt::to_string(fmt::join(pieces(zone, '/'), "/")));
  }
  std::vector<std::string> sorted;
  sorted.reserve(zones.size());
  for (auto& [path, zone] : zones) sorted.push_back(std::move(zone));
  return sorted;
}

std::string zones_text(const std::vector<std::string>& zones) {
  return fmt::to_string(fmt::join(zones, "; "));
}

std::map<std::string, std::size_t> count_zones(const Roster& roster) {
  std::map<std::string, std::size_t> counts;
  for (DeviceId device = 0; const auto entry = roster.entry(device); ++device) {
    if (entry->revoked || entry->collector) continue;
    const std::vector<std::string> zones = roster.site(device).zones;
    if (zones.empty() && !entry->parked) ++counts[""];
    for (const std::string& zone : zones) ++counts[zone];
  }
  return counts;
}

bool has_decimal_comma(std::string_view metres) {
  return std::ranges::count(metres, ',') == 1 && !may_mark_thousands(bare_number(metres), ',');
}

std::optional<Coordinates> parse_position(const std::array<std::string_view, 3>& metres,
                                          bool decimal_commas) {
  const auto missing = std::ranges::count(metres, "");
  if (missing == std::ssize(metres)) return std::nullopt;
  if (missing > 0) throw BadInput("give all of x, y and z, or none of them");
  return Coordinates{parse_metres(metres[0], decimal_commas), parse_metres(metres[1], decimal_commas),
                     parse_metres(metres[2], decimal_commas)};
}

std::string metres_text(std::int64_t millimetres) {
  return fmt::to_string(static_cast<double>(millimetres) / 1e3);
}

}  // namespace meshtime
