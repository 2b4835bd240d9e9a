#include "lab/check/table_reader.h"
#include "lab/check/tables.h"

namespace meshtime::check {
namespace {

/// Times stay within this of zero, so that the difference of any two fits a word.
constexpr Nanos kMostNanos = (Nanos{1} << 62U) - 1;

std::optional<Nanos> optional_time(const TableRow& row, std::string_view column) {
  const auto time = row.optional<Nanos>(column);
  if (time && (*time > kMostNanos || *time < -kMostNanos))
    TableRow::refuse(column, row.text(column), "a possible time");
  return time;
}

Nanos time_in(const TableRow& row, std::string_view column) {
  const std::optional<Nanos> time = optional_time(row, column);
  if (!time) TableRow::refuse(column, "", "a time");
  return *time;
}

template <class T>
std::optional<Interval<T>> interval_in(const TableRow& row, std::string_view earliest,
                                       std::string_view latest) {
  if (row.text(earliest).empty() && row.text(latest).empty()) return std::nullopt;
  return Interval<T>{{time_in(row, earliest)}, {time_in(row, latest)}};
}

Status status_in(const TableRow& row) {
  const std::string& text = row.text("status");
  for (const Status status : {Status::synchronized, Status::holdover, Status::unsynchronized}) {
    if (text == name(status)) return status;
  }
  TableRow::refuse("status", text, "a status");
}

Name name_in(const TableRow& row, std::string_view column) {
  const std::string_view text = row.has(column) ? std::string_view(row.text(column)) : "";
  const auto half = [&](std::string_view digits) {
    const auto value = digits.empty() ? 0 : parse_number<std::uint64_t>(digits, 16);
    if (!value) TableRow::refuse(column, row.text(column), "a name of up to 32 hexadecimal digits");
    return *value;
  };
  const std::string_view first = text.substr(0, 16);
  return {half(first), half(text.substr(first.size()))};
}

Observation observation_in(const TableRow& row) {
  Answer answer{.status = status_in(row),
                .reason = static_cast<Reason>(row.number<std::uint8_t>("reason_code")),
                .counter = {optional_time(row, "counter_ns").value_or(0)},
                .boot = row.optional<BootId>("boot", 16).value_or(0),
                .era = {row.has("era") ? row.number<std::uint32_t>("era") : 0, name_in(row, "era_name")},
                .interval = interval_in<MeshTime>(row, "earliest_ns", "latest_ns"),
                .anchored = row.flag("anchored"),
                .group = name_in(row, "group"),
                .group_interval = interval_in<MeshTime>(row, "group_earliest_ns", "group_latest_ns"),
                .true_interval = interval_in<TrueTime>(row, "true_earliest_ns", "true_latest_ns")};
  if (const auto time = optional_time(row, "time_ns")) answer.time = MeshTime{*time};
  return {time_in(row, "true_ns"), row.number<Device>("device"), row.number<std::uint32_t>("component"),
          row.flag("faulty"), answer};
}

void read_rounds(const std::filesystem::path& file, std::deque<AnswerRow>& rows) {
  read_table(file, [&](const TableRow& row) {
    rows.push_back({row.number<std::uint32_t>("round"), observation_in(row)});
  });
}

}  // namespace

void read_tables(const std::filesystem::path& folder, Outcome& outcome) {
  read_rounds(folder / "answers.csv", outcome.answers);
  if (std::filesystem::exists(folder / "outlooks.csv"))
    read_rounds(folder / "outlooks.csv", outcome.outlooks);
  read_table(folder / "stamps.csv", [&](const TableRow& row) {
    const auto reached = [&](std::string_view column) {
      return row.has(column) ? optional_time(row, column) : std::nullopt;
    };
    const bool unread = row.text("recovered").empty();
    outcome.stamps.push_back(
        {observation_in(row), optional_time(row, "issued_ns"), row.flag("burst"), row.text("id"),
         row.number<std::uint32_t>("copies"), !unread && row.flag("recovered"), reached("archived_ns"),
         reached("witnessed_ns"), reached("clear_ns"), row.has("urgent") && row.flag("urgent"),
         reached("way_out_ns"), row.has("disks") ? row.optional<std::uint32_t>("disks") : std::nullopt,
         unread});
  });
  read_table(folder / "flags.csv", [&](const TableRow& row) {
    outcome.flags.push_back({time_in(row, "true_ns"), row.number<Device>("accuser"),
                             row.number<Device>("accused"), row.text("reason")});
  });
  read_table(folder / "cleared.csv", [&](const TableRow& row) {
    outcome.cleared.push_back(
        {time_in(row, "true_ns"), row.number<Device>("accuser"), row.number<Device>("accused")});
  });
  read_table(folder / "faults.csv", [&](const TableRow& row) {
    outcome.faults.push_back({row.number<Device>("device"), time_in(row, "from_ns"),
                              optional_time(row, "to_ns"), row.text("kind")});
  });
}

}  // namespace meshtime::check
