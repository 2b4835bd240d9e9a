#include "common/base/bytes.h"
#include "lab/check/tables.h"

namespace meshtime::check {
namespace {

constexpr std::string_view kAnswerColumns =
    "status,time_ns,earliest_ns,latest_ns,anchored,group,group_earliest_ns,group_latest_ns,era,"
    "true_earliest_ns,true_latest_ns,counter_ns,boot,reason_code,era_name";

template <class T>
void write_interval(TableWriter& table, const std::optional<Interval<T>>& interval) {
  interval ? table.cells(interval->earliest.ns, interval->latest.ns) : table.cells("", "");
}

void write_answer(TableWriter& table, const Answer& answer) {
  table.cell(name(answer.status));
  answer.time ? table.cell(answer.time->ns) : table.cell("");
  write_interval(table, answer.interval);
  table.cell(answer.anchored);
  table.cell(answer.group_interval ? to_hex(answer.group) : "");
  write_interval(table, answer.group_interval);
  table.cell(answer.era.number);
  write_interval(table, answer.true_interval);
  const bool answered = answer.boot != 0 || answer.counter.ns != 0;
  answered ? table.cells(answer.counter.ns, to_hex(answer.boot)) : table.cells("", "");
  table.cell(static_cast<int>(answer.reason));
  table.cell(answer.era.name != 0 ? to_hex(answer.era.name) : "");
}

TableWriter open_rounds(const std::filesystem::path& file) {
  return {file, "round,true_ns,device,component,faulty," + std::string(kAnswerColumns)};
}

}  // namespace

TableWriter open_answers(const std::filesystem::path& folder) { return open_rounds(folder / "answers.csv"); }

void write_row(TableWriter& answers, const AnswerRow& row) {
  answers.cells(row.round, row.seen.true_ns, row.seen.device, row.seen.component, row.seen.faulty);
  write_answer(answers, row.seen.answer);
  answers.end_row();
}

void write_tables(const Outcome& outcome, const std::filesystem::path& folder) {
  TableWriter stamps(folder / "stamps.csv",
                     "true_ns,issued_ns,device,component,faulty,burst,id,copies,recovered," +
                         std::string(kAnswerColumns) +
                         ",archived_ns,witnessed_ns,clear_ns,urgent,way_out_ns,disks");
  for (const StampRow& row : outcome.stamps) {
    stamps.cells(row.seen.true_ns, row.issued_ns, row.seen.device, row.seen.component, row.seen.faulty,
                 row.burst, row.id, row.copies, row.unread ? std::nullopt : std::optional(row.recovered));
    write_answer(stamps, row.seen.answer);
    stamps.cells(row.archived_ns, row.witnessed_ns, row.clear_ns, row.urgent, row.way_out_ns, row.disks);
    stamps.end_row();
  }
  stamps.close();

  TableWriter outlooks = open_rounds(folder / "outlooks.csv");
  for (const AnswerRow& row : outcome.outlooks) write_row(outlooks, row);
  outlooks.close();

  TableWriter flags(folder / "flags.csv", "true_ns,accuser,accused,reason");
  for (const FlagRow& row : outcome.flags) {
    flags.cells(row.true_ns, row.accuser, row.accused, row.reason);
    flags.end_row();
  }
  flags.close();

  TableWriter cleared(folder / "cleared.csv", "true_ns,accuser,accused");
  for (const ClearedRow& row : outcome.cleared) {
    cleared.cells(row.true_ns, row.accuser, row.accused);
    cleared.end_row();
  }
  cleared.close();

  TableWriter faults(folder / "faults.csv", "device,from_ns,to_ns,kind");
  for (const FaultRow& row : outcome.faults) {
    faults.cells(row.device, row.from_ns, row.to_ns, row.kind);
    faults.end_row();
  }
  faults.close();

  if (outcome.power.empty()) return;
  TableWriter power(
      folder / "power.csv",
      "device,current_ma,listening_ma,sending_ma,cryptography_ma,calls_ma,flash_ma,base_ma,busy_share");
  for (const PowerRow& row : outcome.power) {
    power.cells(row.device, row.current_ma(), row.listening_ma, row.sending_ma, row.cryptography_ma,
                row.calls_ma, row.flash_ma, row.base_ma, row.busy_share);
    power.end_row();
  }
  power.close();
}

void write_tables(const Analysis& analysis, const std::filesystem::path& folder) {
  std::string header;
  for (const MomentColumn& column : moment_columns())
    header.append(header.empty() ? "" : ",").append(column.name);
  TableWriter timeline(folder / "timeline.csv", header);
  for (const Moment& moment : analysis.timeline) {
    for (const MomentColumn& column : moment_columns()) timeline.cell(moment.*column.field);
    timeline.end_row();
  }
  timeline.close();

  TableWriter devices(
      folder / "devices.csv",
      "device,vehicle,depth,limit_us,half_width_p50_us,half_width_p90_us,group_half_width_p90_us");
  for (std::size_t i = 0; i < analysis.devices.size(); ++i) {
    const Site& site = analysis.index.setup().sites[i];
    const DeviceFigures& figures = analysis.devices[i];
    devices.cells(i, site.vehicle, site.depth, site.limit_ns ? in_micros(*site.limit_ns) : kNotKnown,
                  figures.p50_us, figures.p90_us, figures.group_p90_us);
    devices.end_row();
  }
  devices.close();
}

}  // namespace meshtime::check
