#include "host/provision/zones.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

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

std::int64_t parse_metres(std::string_view cell) {
  std::string text(cell.substr(cell.starts_with('+') ? 1 : 0));
  if (const std::string_view minus = "\u2212"; text.starts_with(minus)) text.replace(0, minus.size(), "-");
  if (text.ends_with('m')) text = std::string(trimmed(std::string_view(text).substr(0, text.size() - 1)));
  if (const std::size_t comma = text.find(','); comma != std::string::npos) {
    const std::size_t first = text.starts_with('-') ? 1 : 0;
    if (text.size() == comma + 4 && comma <= first + 3 && text[first] != '0')
      throw BadInput(
          fmt::format("the comma in '{}' may mark decimals or thousands: write it with a point", cell));
    text[comma] = '.';
  }
  const double millimetres = parse_number<double>(text).value_or(NAN) * 1e3;
  if (std::abs(millimetres) <= static_cast<double>(kMaxCoordinate)) return std::llround(millimetres);
  throw BadInput(
      fmt::format("'{}' is no coordinate: write metres, such as -1250.5, with no mark for thousands", cell));
}

}  // namespace

ZonePath zone_path(std::string_view zone) {
  const std::string folded = fold_case(zone);
  ZonePath path;
  for (const std::string_view part : pieces(folded, '/'))
    path.push_back(fmt::to_string(fmt::join(pieces(part, ' '), " ")));
  return path;
}

bool lies_in(const ZonePath& inner, const ZonePath& outer) {
  return std::ranges::mismatch(outer, inner).in1 == outer.end();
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
  for (const std::string_view zone : pieces(line, ';'))
    zones.emplace(zone_path(zone), fmt::to_string(fmt::join(pieces(zone, '/'), "/")));
  if (zones.contains({})) throw BadInput(fmt::format("a zone in '{}' has no name", line));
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

std::vector<std::pair<std::string, std::string>> lookalike_zones(const Roster& roster) {
  std::set<ZonePath> paths;
  for (const auto& [zone, devices] : count_zones(roster)) {
    for (ZonePath path = zone_path(zone); !path.empty(); path.pop_back()) paths.insert(path);
  }
  std::map<std::pair<ZonePath, std::vector<std::string>>, std::string> by_words;
  std::vector<std::pair<std::string, std::string>> pairs;
  for (const ZonePath& path : paths) {
    const std::string text = fmt::to_string(fmt::join(path, "/"));
    const auto [first, fresh] =
        by_words.try_emplace({{path.begin(), path.end() - 1}, words_of(path.back())}, text);
    if (!fresh) pairs.emplace_back(first->second, text);
  }
  return pairs;
}

std::optional<Coordinates> parse_position(const std::array<std::string_view, 3>& metres) {
  const auto missing = std::ranges::count(metres, "");
  if (missing == std::ssize(metres)) return std::nullopt;
  if (missing > 0) throw BadInput("give all of x, y and z, or none of them");
  return Coordinates{parse_metres(metres[0]), parse_metres(metres[1]), parse_metres(metres[2])};
}

std::string metres_text(std::int64_t millimetres) {
  return fmt::to_string(static_cast<double>(millimetres) / 1e3);
}

}  // namespace meshtime
