// The timeline as CSV. docs/inquiry.md gives the columns.
#include <fmt/format.h>

#include "inquiry/timeline.h"

namespace meshtime::inquiry {
namespace {

/// Quoted, and never taken for a formula by a spreadsheet.
std::string csv_text(std::string_view text) {
  if (text.empty()) return {};
  std::string cell = std::string_view("=+-@\t\r").find(text[0]) == std::string_view::npos ? "\"" : "\"'";
  for (const char next : text) cell.append(next == '"' ? 2 : 1, next);
  return cell + '"';
}

template <class T>
std::string csv_edges(const std::optional<Interval<T>>& interval) {
  return interval ? fmt::format("{},{}", interval->earliest - T{}, interval->latest - T{}) : ",";
}

/// What is proven about a row against the one above.
std::string_view relation(const TimelineRow& row) {
  const Order order = row.previous.order;
  return name(order == Order::before ? Order::after : order == Order::after ? Order::before : order);
}

}  // namespace

std::string timeline_csv(const std::vector<TimelineRow>& rows, const Roster& roster, const Zone& zone) {
  std::string text =
      "row,id,device,name,utc,half_width_ns,against_previous,gap_least_ns,gap_most_ns,basis,surely_after_row,"
      "status,reconciled,earliest_ns,latest_ns,group,group_earliest_ns,group_latest_ns,true_earliest_ns,"
      "true_latest_ns,digest,time,era,label,place,after_all_to_row,could_be_first,in_doubt,caution,"
      "witnesses,witnessed_within_ns\n";
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const TimelineRow& row = rows[index];
    const Event& event = row.event;
    const Answer& answer = event.timing.answer;
    const RosterEntry device = roster.entry(event.id.log.device).value_or(RosterEntry{});
    const auto shown = shown_time(event.timing);
    text += fmt::format("{},{},{},{},{},{},", index + 1, to_string(event.id), event.id.log.device,
                        csv_text(device.name), shown && shown->utc ? shown->middle({}) : "",
                        shown ? std::to_string(shown->bounds.half_width()) : "");
    text += fmt::format("{},{},{},{},", index == 0 ? "" : relation(row), csv_edges(row.previous.gap),
                        row.previous.gap ? name(row.previous.basis) : "",
                        row.surely_after ? std::to_string(*row.surely_after + 1) : "");
    text +=
        fmt::format("{},{:d},{},{},{},{},{},", name(answer.status), event.reconciled,
                    csv_edges(answer.interval), answer.group_interval ? to_hex(answer.group) : "",
                    csv_edges(answer.group_interval), csv_edges(answer.true_interval), to_hex(event.digest));
    text += fmt::format("{},{},{},{},{},{:d},{:d},{},", shown ? shown->middle(zone) : "", answer.era,
                        csv_text(event.label), csv_text(event.place),
                        row.after_all > 0 ? std::to_string(row.after_all) : "", row.could_be_first(),
                        event.timing.in_doubt, csv_text(event.caution));
    const auto& [vouching, within] = event.witnessing;
    text += fmt::format("{},{}\n", vouching, within ? std::to_string(*within) : "");
  }
  return text;
}

}  // namespace meshtime::inquiry
