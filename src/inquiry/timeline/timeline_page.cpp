// The timeline as a page: its frame and script from page/, with the rows as data for the script to draw.
#include <nlohmann/json.hpp>

#include "common/utc/leap_list.h"
#include "inquiry/timeline/timeline.h"

namespace meshtime {
extern const char* const kTimelineFrame;
extern const char* const kTimelineScript;
}  // namespace meshtime

namespace meshtime::inquiry {
namespace {

using nlohmann::json;

/// The cells that the page shows.
template <class Visit>
json shown_cells(const Cells& cells, const Visit& visit) {
  static const std::set<std::string_view> unused{
      "row", "device", "utc", "against_previous", "status", "digest", "could_be_first", "data"};
  json shown = json::array();
  for (const auto& cell : cells) {
    if (!unused.contains(cell.first)) shown.push_back(visit(cell));
  }
  return shown;
}

/// Safe inside a script element, whatever the texts hold.
std::string embedded(const json& value) {
  std::string safe;
  for (const char next : value.dump(-1, ' ', false, json::error_handler_t::replace)) {
    if (next == '<') {
      safe += "\\u003c";
    } else {
      safe += next;
    }
  }
  return safe;
}

}  // namespace

std::string timeline_page(const std::vector<TimelineRow>& rows, const Zone& zone, const Heading& heading,
                          Edition edition) {
  json data{
      {"version", kPageVersion},
      {"zone", zone.name()},
      {"leap_list_ends", leap_list().expires / kSecond},
      {"facts", json::array()},
      {"missing", heading.missing},
      {"columns", shown_cells(cells_of({}, 0, zone, edition), [](const auto& cell) { return cell.first; })},
      {"rows", json::array()}};
  for (const auto& [name, value] : heading.facts) data["facts"].push_back(json::array({name, value}));
  for (std::size_t index = 0; index < rows.size(); ++index) {
    data["rows"].push_back(shown_cells(cells_of(rows[index], index, zone, edition),
                                       [](const auto& cell) { return cell.second; }));
  }
  return std::string(kTimelineFrame) + R"(<script id="data" type="application/json">)" + embedded(data) +
         "</script>\n<script>\n" + kTimelineScript + "</script>\n</body>\n</html>\n";
}

}  // namespace meshtime::inquiry
