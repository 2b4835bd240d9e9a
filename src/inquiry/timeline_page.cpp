// The timeline as a page: its frame and script from page/, with the rows as data for the script to draw.
#include <nlohmann/json.hpp>

#include "inquiry/timeline.h"

namespace meshtime {
extern const char* const kTimelineFrame;
extern const char* const kTimelineScript;
}  // namespace meshtime

namespace meshtime::inquiry {
namespace {

using nlohmann::json;

json edges(const std::optional<Interval<MeshTime>>& interval) {
  if (!interval) return nullptr;
  return json::array({std::to_string(interval->earliest.ns), interval->width()});
}

/// The fields are those of `Row` in page/rows.js, in order.
json to_json(const TimelineRow& row, const Zone& zone) {
  const Event& event = row.event;
  const Answer& answer = event.timing.answer;
  const auto shown = shown_time(event.timing);
  const auto tight = tightest_interval(answer);
  const auto outer = rough_interval(answer);
  const auto& gap = row.previous.gap;
  const auto& within = event.witnessing.within;
  return json::array(
      {to_string(event.id), event.label, shown ? shown->middle(zone) : "",
       shown ? shown->bounds.half_width() : 0, shown && shown->utc, edges(tight),
       tight == outer ? json() : edges(outer),
       tight && tight == answer.group_interval && tight != answer.interval ? to_hex(answer.group) : "",
       answer.era, row.after_all, row.surely_after ? *row.surely_after + 1 : 0,
       gap ? json::array({gap->earliest, gap->latest}) : json(), event.reconciled, event.timing.in_doubt,
       event.caution, event.place, event.witnessing.vouching, within ? json(*within) : json()});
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

std::string timeline_page(const std::vector<TimelineRow>& rows, const Roster& roster, const Zone& zone,
                          const Heading& heading) {
  json data{{"zone", zone.name()},
            {"facts", json::array()},
            {"missing", heading.missing},
            {"devices", json::object()},
            {"rows", json::array()}};
  for (const auto& [name, value] : heading.facts) data["facts"].push_back(json::array({name, value}));
  for (const TimelineRow& row : rows) {
    const DeviceId device = row.event.id.log.device;
    data["devices"][std::to_string(device)] = roster.entry(device).value_or(RosterEntry{}).name;
    data["rows"].push_back(to_json(row, zone));
  }
  return std::string(kTimelineFrame) + R"(<script id="data" type="application/json">)" + embedded(data) +
         "</script>\n<script>\n" + kTimelineScript + "</script>\n</body>\n</html>\n";
}

}  // namespace meshtime::inquiry
