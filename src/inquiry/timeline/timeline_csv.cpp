// The timeline as CSV. docs/formats-inquiry.md gives the columns.
#include <fmt/format.h>

#include "host/provision/sheet.h"
#include "inquiry/timeline/timeline.h"

namespace meshtime::inquiry {
namespace {

template <class T>
std::string edge(const std::optional<Interval<T>>& interval, bool latest) {
  return interval ? std::to_string((latest ? interval->latest : interval->earliest) - T{}) : "";
}

std::string row_number(std::optional<std::size_t> index) { return index ? std::to_string(*index + 1) : ""; }
std::string flag(bool set) { return set ? "1" : "0"; }

/// As in `3 5..9 12..40?`, which no spreadsheet takes for a date.
std::string describe(const std::vector<RowRun>& runs) {
  std::string text;
  for (const RowRun& run : runs) {
    text += fmt::format("{}{}{}{}", text.empty() ? "" : " ", run.first + 1,
                        run.last > run.first ? ".." + row_number(run.last) : "", run.exact ? "" : "?");
  }
  return text;
}

std::string listed(const std::vector<StampId>& stamps) {
  std::string text;
  for (const StampId& id : stamps) text.append(text.empty() ? 0 : 1, ' ').append(to_string(id));
  return text;
}

/// What is proven about a row against the one above.
std::string_view relation(const TimelineRow& row) {
  const Order order = row.previous.order;
  return name(order == Order::before ? Order::after : order == Order::after ? Order::before : order);
}

}  // namespace

Cells cells_of(const TimelineRow& row, std::size_t index, const Zone& zone, Edition edition) {
  const Event& event = row.event;
  const Answer& answer = event.timing.answer;
  const Witnessing& witnessing = event.timing.witnessing;
  const std::optional<PlacedTime>& time = row.time;
  Cells cells{
      {"row", row_number(index)},
      {"id", to_string(event.id)},
      {"device", std::to_string(event.id.log.device)},
      {"name", event.name},
      {"utc", time && time->utc ? Zone().format(time->at) : ""},
      {"half_width_ns", time ? std::to_string(time->half_width) : ""},
      {"against_previous", std::string(index == 0 ? "" : relation(row))},
      {"gap_least_ns", edge(row.previous.gap, false)},
      {"gap_most_ns", edge(row.previous.gap, true)},
      {"basis", std::string(row.previous.gap ? name(row.previous.basis) : "")},
      {"surely_after_row", row_number(row.surely_after)},
      {"status", std::string(name(answer.status))},
      {"reconciled", flag(event.reconciled)},
      {"earliest_ns", edge(answer.interval, false)},
      {"latest_ns", edge(answer.interval, true)},
      {"group", answer.group_interval ? to_hex(answer.group) : ""},
      {"group_earliest_ns", edge(answer.group_interval, false)},
      {"group_latest_ns", edge(answer.group_interval, true)},
      {"true_earliest_ns", edge(answer.true_interval, false)},
      {"true_latest_ns", edge(answer.true_interval, true)},
      {"digest", to_hex(event.digest)},
      {"time", !time       ? ""
               : time->utc ? zone.format(time->at)
                           : zone.format_unproven(time->at)},
      {"era", std::to_string(answer.era.number)},
      {"label", event.label},
      {"place", event.place},
      {"after_all_to_row", row.after_all > 0 ? std::to_string(row.after_all) : ""},
      {"could_be_first", flag(row.could_be_first())},
      {"in_doubt", flag(event.timing.in_doubt)},
      {"caution", event.caution},
      {"witnesses", std::to_string(witnessing.vouching)},
      {"witnessed_within_ns", witnessing.within ? std::to_string(*witnessing.within) : ""},
      {"order_witnessed", row.previous.order == Order::cannot_tell ? "" : flag(row.previous.witnessed)},
      {"witnessed_before_row", row_number(row.witnessed_before)},
      {"after_own_row", row_number(row.after_own)},
      {"unordered_with", describe(row.unordered)},
      {"era_name", answer.era.name != 0 ? to_hex(answer.era.name) : ""},
      {"issuers_word", flag(!witnessing.vouched)},
      {"witnessed_earliest_ns", edge(witnessing.span.interval, false)},
      {"witnessed_latest_ns", edge(witnessing.span.interval, true)},
      {"witnessed_true_earliest_ns", edge(witnessing.span.true_interval, false)},
      {"witnessed_true_latest_ns", edge(witnessing.span.true_interval, true)},
      {"other_tries", listed(event.other_tries)},
      {"urgent", flag(event.urgent)},
      {"data", event.data ? to_base64(*event.data) : ""},
      {"data_text", event.data ? data_text(*event.data) : ""}};
  if (edition == Edition::of_0_5) return cells;
  cells.emplace_back("with_trails_least_ns", edge(row.with_trails, false));
  cells.emplace_back("with_trails_most_ns", edge(row.with_trails, true));
  if (edition == Edition::of_0_6) return cells;
  cells.emplace_back("time_ns", time ? std::to_string(time->at) : "");
  if (edition == Edition::before_hindsight) return cells;
  const std::optional<Hindsight>& hindsight = event.timing.hindsight;
  const auto bounds = hindsight ? std::optional(hindsight->bounds) : std::nullopt;
  cells.insert(cells.end(), {{"hindsight", hindsight ? to_hex(hindsight->name) : ""},
                             {"hindsight_earliest_ns", edge(bounds, false)},
                             {"hindsight_latest_ns", edge(bounds, true)}});
  if (edition == Edition::of_0_7) return cells;
  cells.emplace_back("clock", clock_of(row));
  cells.emplace_back("no_later_than", flag(event.timing.no_later_than));
  return cells;
}

std::string timeline_csv(const std::vector<TimelineRow>& rows, const Zone& zone, Edition edition) {
  std::string text;
  for (const auto& [column, cell] : cells_of({}, 0, zone, edition)) text += fmt::format("{},", column);
  text.back() = '\n';
  for (std::size_t index = 0; index < rows.size(); ++index) {
    for (const auto& [column, cell] : cells_of(rows[index], index, zone, edition)) {
      const bool free_text = column == "name" || column == "label" || column == "place" ||
                             column == "caution" || column == "data" || column == "data_text";
      (text += free_text ? csv_text(cell) : cell) += ',';
    }
    text.back() = '\n';
  }
  return text;
}

}  // namespace meshtime::inquiry
