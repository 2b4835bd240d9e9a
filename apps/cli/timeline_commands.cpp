// The commands that list events: timeline and find.
#include <fmt/core.h>

#include "accident_summary.h"
#include "archive_report.h"
#include "common/base/error.h"
#include "exhibits.h"
#include "files.h"
#include "host/store/database.h"
#include "inquiry/timeline/placed_times.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

std::string describe(const UtcDoubt& doubt) {
  return fmt::format(
      "the times of {} events are by the mine's clock, which no feed held to UTC. To each, add {} for UTC",
      doubt.rows, format_gap(doubt.offset));
}

/// Of those that were made with no lease, as behind a fall.
std::size_t count_without_hindsight(const std::vector<TimelineRow>& rows) {
  return static_cast<std::size_t>(std::ranges::count_if(rows, [](const TimelineRow& row) {
    const Timing& timing = row.event.timing;
    return timing.answer.status == Status::holdover && !timing.hindsight && !timing.in_doubt;
  }));
}

/// Over the span of the rows, as far as that is within the one that was asked for.
Parts parts_behind(const std::vector<TimelineRow>& rows, const Archive& archive, const EventQuery& query) {
  const Interval<MeshTime> asked = query.selection.during.value_or(Interval<MeshTime>{{0}, {kMaxTime}});
  std::set<Nanos> times;
  for (const TimelineRow& row : rows) {
    if (!row.time || row.event.timing.in_doubt) continue;
    times.insert(std::clamp(row.time->at, asked.earliest.ns, asked.latest.ns));
  }
  if (times.empty()) return {};
  const Judge judge(archive, query.threads);
  return parts_during(times, archive, trails_of(archive, judge.catalogue(), Believed::every_link));
}

void print_summary(const std::vector<TimelineRow>& rows, const Events& events, const Roster& roster,
                   const std::vector<std::string>& warnings, const std::optional<Parts>& parts, bool json) {
  const auto sides = parts ? tally_sides(*parts, rows, events.missing) : std::vector<SideTally>();
  const auto count = [&](const auto& holds) { return std::count_if(rows.begin(), rows.end(), holds); };
  const auto ordered = count([](const TimelineRow& row) { return row.previous.order != Order::cannot_tell; });
  const auto witnessed = count([](const TimelineRow& row) { return row.previous.witnessed; });
  const auto doubted = count([](const TimelineRow& row) { return row.event.timing.in_doubt; });
  if (!json) {
    print_line(
        fmt::format("{} events; {} are ordered against the one before, {} of them even if an issuer lied; {} "
                    "are in doubt",
                    rows.size(), ordered, witnessed, doubted));
    if (parts) print_sides(sides, *parts, roster);
    return;
  }
  const std::optional<UtcDoubt> doubt = utc_doubt(rows);
  Json listed = Json::array();
  for (const std::string& warning : warnings) listed.push(warning);
  print(Json::object()
            .set("events", rows.size())
            .set("ordered", ordered)
            .set("order_witnessed", witnessed)
            .set("in_doubt", doubted)
            .set("could_be_first", count([](const TimelineRow& row) { return row.could_be_first(); }))
            .set("unproven", std::ranges::count(events.missing, FindingKind::damaged, &Finding::kind))
            .set("missing", to_json(events.missing, roster))
            .set("warnings", listed)
            .set("utc_doubt", doubt ? Json::object()
                                          .set("events", doubt->rows)
                                          .set("least_ns", Json::nanos(doubt->offset.earliest))
                                          .set("most_ns", Json::nanos(doubt->offset.latest))
                                    : Json())
            .set("sides", parts ? sides_in_json(sides) : Json())
            .set("without_hindsight", count_without_hindsight(rows))
            .set("timeless", events.timeless)
            .set("flags_checked", events.flags_checked));
}

/// Says all that the rows may lack, unless a summary in JSON has. Returns the exit code.
int warn_of_omissions(const Archive& archive, const EventQuery& query, const Events& events, bool in_json) {
  if (!in_json) std::ranges::for_each(reservations(archive, query, events), warn);
  return warn_of_missing(events.missing, *archive.roster(), in_json);
}

std::pair<std::vector<TimelineRow>, Events> arranged_once(const Archive& archive, const EventQuery& query) {
  const Judge judge(archive, query.threads);
  Events events = select_events(judge, query);
  PairBook pairs(archive, judge.catalogue());
  std::vector<TimelineRow> rows = arrange(std::exchange(events.verified, {}), &pairs);
  return {std::move(rows), std::move(events)};
}

/// A damaged catalogue is thrown away when that is found, and the second reading makes it again.
std::pair<std::vector<TimelineRow>, Events> arranged_events(const Archive& archive,
                                                            const EventQuery& query) try {
  return arranged_once(archive, query);
} catch (const DatabaseError&) {
  return arranged_once(archive, query);
}

Json line_of(const Cells& cells) {
  Json line = Json::object();
  for (const auto& [column, cell] : cells) line.set(column, cell);
  return line;
}

int run_timeline(const Arguments& arguments) {
  std::optional<Destination> csv;
  std::optional<Destination> page;
  if (arguments.has("--csv")) csv.emplace(arguments, "--csv", Content::other);
  if (arguments.has("--html")) page.emplace(arguments, "--html", Content::other);
  const Archive archive = open_archive(arguments, "ARCHIVE");
  const Roster& roster = *archive.roster();
  const EventQuery query{.selection = selection_of(arguments, archive),
                         .label = arguments.has("--label") ? arguments.text("--label") : "",
                         .most = kMaxEvents,
                         .threads = jobs_of(arguments)};
  const auto [rows, events] = arranged_events(archive, query);
  if (csv) csv->write(bytes_of(timeline_csv(rows, zone())));
  if (page) {
    const AuditVerdict verdict =
        write_audit(archive, {.threads = query.threads, .reread_bytes = 0}, false, [](const std::string&) {});
    const Heading heading = heading_of(archive, arguments.text("ARCHIVE"), query, events, verdict);
    page->write(bytes_of(timeline_page(rows, zone(), heading)));
  }
  const auto parts =
      arguments.has("--summary") ? std::optional(parts_behind(rows, archive, query)) : std::nullopt;
  if (csv || page || parts) {
    print_summary(rows, events, roster, reservations(archive, query, events), parts, arguments.json());
  } else if (arguments.json()) {
    for (std::size_t index = 0; index < rows.size(); ++index)
      print(line_of(cells_of(rows[index], index, zone())));
  } else {
    fmt::print("{}", timeline_csv(rows, zone()));
  }
  const bool in_json = arguments.json() && (csv || page || parts);
  if (const auto doubt = utc_doubt(rows); doubt && !in_json) warn(describe(*doubt));
  if (const std::size_t lacking = count_without_hindsight(rows); lacking > 0 && !in_json) {
    warn(fmt::format(
        "{} events in holdover have no hindsight time, which would order more of them. It needs `meshtime "
        "reconcile` on the whole archive, most voters' journals and an unbroken counter",
        lacking));
  }
  return warn_of_omissions(archive, query, events, in_json);
}

int run_find(const Arguments& arguments) {
  const Archive archive = open_archive(arguments, "ARCHIVE");
  const Roster& roster = *archive.roster();
  const EventQuery query{
      .digest = digest_file(arguments.text("FILE")), .most = kMaxEvents, .threads = jobs_of(arguments)};
  const auto [rows, events] = arranged_events(archive, query);
  Json stamps = Json::array();
  for (const TimelineRow& row : rows) {
    const Event& event = row.event;
    Json others = Json::array();
    for (const StampId& id : event.other_tries) others.push(to_string(id));
    stamps.push(with_witnessing(with_cargo(to_json(event.timing.answer), event.data, event.urgent),
                                event.timing.witnessing)
                    .set("id", to_string(event.id))
                    .set("device", event.id.log.device)
                    .set("name", event.name)
                    .set("place", event.place)
                    .set("label", event.label)
                    .set("other_tries", others)
                    .set("caution", event.caution.empty() ? Json() : Json(event.caution))
                    .set("in_doubt", event.timing.in_doubt));
    if (arguments.json()) continue;
    print_row("Stamp", describe_event(event));
    print_row("", describe_witnessing(event.timing.witnessing));
    print_cargo(event.data, event.urgent);
    for (const StampId& id : event.other_tries) print_row("Also tried as", to_string(id));
    if (!event.caution.empty()) print_row(event.timing.in_doubt ? "IN DOUBT" : "Caution", event.caution);
  }
  if (arguments.json()) {
    print(Json::object()
              .set("stamps", stamps)
              .set("missing", to_json(events.missing, roster))
              .set("flags_checked", events.flags_checked));
  } else if (rows.empty()) {
    print_line("The archive holds no sound stamp of that file");
  }
  return std::max(warn_of_omissions(archive, query, events, arguments.json()), rows.empty() ? kNo : kYes);
}

}  // namespace

void add_timeline_commands(Commands& commands) {
  commands.push_back(
      {"timeline", "List events from all devices, with what is proven about their order",
       with_trust(with_selection({archive_parameter(),
                                  {"--csv", Parameter::optional, "Write CSV here (default: standard output)"},
                                  {"--html", Parameter::optional, "Write a page for people here"},
                                  {"--summary", Parameter::flag,
                                   "Print the sides, and their shares that are tight, ordered and missing"},
                                  {"--label", Parameter::optional, "Only stamps whose label holds this text"},
                                  jobs_parameter()})),
       run_timeline});
  commands.push_back(
      {"find", "Find the stamps of a file",
       with_trust({archive_parameter(),
                   {"FILE", Parameter::required, "The file that was stamped, or - for standard input"},
                   jobs_parameter()}),
       run_find});
}

}  // namespace meshtime::cli
