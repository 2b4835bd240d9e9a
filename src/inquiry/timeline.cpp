#include "inquiry/timeline.h"

#include <fmt/format.h>

#include "common/utc/utc.h"

namespace meshtime::inquiry {
namespace {

/// A group's time may be offset from the mine's, so its middle is kept inside the mine-wide interval.
MeshTime likeliest(const Answer& answer) {
  const auto tightest = tightest_interval(answer);
  const auto outer = rough_interval(answer);
  return tightest && outer ? std::clamp(tightest->middle(), outer->earliest, outer->latest)
                           : MeshTime::never();
}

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

}  // namespace

std::optional<Interval<MeshTime>> tightest_interval(const Answer& answer) {
  const auto outer = rough_interval(answer);
  const auto& group = answer.group_interval;
  return outer && group && in_range(group) && group->width() < outer->width() ? group : outer;
}

std::vector<TimelineRow> arrange(std::vector<Event> events) {
  const auto key = [](const Event& event) {
    return std::tuple(likeliest(event.timing.answer), event.id.log, event.timing.answer.counter, event.id);
  };
  std::sort(events.begin(), events.end(), [&](const Event& a, const Event& b) { return key(a) < key(b); });
  // A counter or a note can prove an order that the middles do not show.
  for (std::size_t next = 1; next < events.size(); ++next) {
    for (std::size_t at = next; at > 0 && next - at < kLookBack; --at) {
      if (compare(events[at - 1].timing, events[at].timing).order != Order::after) break;
      std::swap(events[at - 1], events[at]);
    }
  }
  std::vector<TimelineRow> rows;
  for (Event& event : events) {
    TimelineRow row{std::move(event)};
    for (std::size_t above = rows.size();
         above-- > 0 && rows.size() - above <= kLookBack && !row.surely_after;) {
      const Comparison found = compare(rows[above].event.timing, row.event.timing);
      if (above + 1 == rows.size()) row.previous = found;
      if (found.order == Order::before) row.surely_after = above;
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

std::string_view relation(const TimelineRow& row) {
  const Order order = row.previous.order;
  return name(order == Order::before ? Order::after : order == Order::after ? Order::before : order);
}

std::string timeline_csv(const std::vector<TimelineRow>& rows) {
  std::string text =
      "row,id,device,name,utc,half_width_ns,against_previous,gap_least_ns,gap_most_ns,basis,surely_after_row,"
      "status,reconciled,earliest_ns,latest_ns,group,group_earliest_ns,group_latest_ns,true_earliest_ns,"
      "true_latest_ns,digest\n";
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const TimelineRow& row = rows[index];
    const Event& event = row.event;
    const Answer& answer = event.timing.answer;
    const auto when = rough_interval(answer);
    text += fmt::format("{},{},{},{},{},{},{},{},{},{},{:d},{},{},{},{},{}\n", index + 1, to_string(event.id),
                        event.id.log.device, csv_text(event.device_name),
                        when ? fmt::format("{},{}", format_utc(when->middle().ns), when->half_width()) : ",",
                        index == 0 ? "" : relation(row), csv_edges(row.previous.gap),
                        row.previous.gap ? name(row.previous.basis) : "",
                        row.surely_after ? std::to_string(*row.surely_after + 1) : "", name(answer.status),
                        event.reconciled, csv_edges(answer.interval),
                        answer.group_interval ? to_hex(answer.group) : "", csv_edges(answer.group_interval),
                        csv_edges(answer.true_interval), to_hex(event.digest));
  }
  return text;
}

}  // namespace meshtime::inquiry
