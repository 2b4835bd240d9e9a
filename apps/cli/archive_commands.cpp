// The commands that draw on a whole archive: reconcile, export and timeline.
#include <fmt/core.h>

#include "common/base/error.h"
#include "exhibits.h"
#include "files.h"
#include "inquiry/reconcile.h"
#include "inquiry/timeline.h"
#include "output.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

constexpr std::size_t kMaxEvents = 100'000;

int run_reconcile(const Arguments& arguments) {
  const Archive archive = open_archive(arguments, "ARCHIVE");
  const KeyPair key = arguments.has("--key") ? given_key(arguments) : archive.own_key();
  ReconcileCounts counts{};
  {
    const Progress progress(
        [&] { return fmt::format("{} devices, {} notes", counts.devices.load(), counts.notes.load()); });
    reconcile(archive, key, jobs_of(arguments), counts);
  }
  if (arguments.json()) {
    print(Json::object()
              .set("records", counts.records.load())
              .set("notes", counts.notes.load())
              .set("narrower", counts.narrower.load())
              .set("dated", counts.dated.load())
              .set("narrower_true", counts.narrower_true.load())
              .set("withheld", counts.withheld.load())
              .set("signer", to_hex(key.public_key)));
    return kYes;
  }
  print_row("Notes", fmt::format("{}, signed by {}", counts.notes.load(), to_hex(key.public_key)));
  print_row("Mine-wide",
            fmt::format("of {} records, {} are narrower, and {} that had no interval now have one",
                        counts.records.load(), counts.narrower.load(), counts.dated.load()));
  print_row("True time", fmt::format("{} are narrower or newly bounded", counts.narrower_true.load()));
  if (counts.withheld > 0)
    print_row("Withheld",
              fmt::format("{} notes, as their issuers' clocks were in doubt", counts.withheld.load()));
  return kYes;
}

StampId id_in(const Arguments& arguments) {
  if (const auto id = parse_stamp_id(arguments.text("ID"))) return *id;
  throw BadInput(
      fmt::format("'{}' is not a stamp's id, such as 17-9f3a6c01d2e4b587-42-0", arguments.text("ID")));
}

/// Writes a record, and beside it the notes that narrow it.
std::vector<std::string> export_record(const Archive& archive, const StampId& id, const Destination& out) {
  const Bytes bytes = archive.record(id);
  const VerifiedRecord record = verify_record(bytes, archive.roster());
  out.write(bytes);
  std::vector<std::string> files{out.path()};
  const std::vector<Bytes> notes = archive.notes(id.log.device);
  std::vector<std::string> problems;
  Timing timing = timing_of(record.entry, record.index);
  for (const std::size_t place : NoteBook(notes, archive.roster(), problems).apply(timing)) {
    files.push_back(fmt::format("{}.{}.note", out.path().string(), files.size()));
    Destination(files.back()).write(notes[place]);
  }
  for (const std::string& problem : problems) warn(problem);
  return files;
}

/// Writes the latest checkpoint that covers a stamp, as a C2SP note.
int export_checkpoint(const Archive& archive, const Arguments& arguments, const Destination& out) {
  const StampId id = id_in(arguments);
  StoredRows volume = archive.volume(id.log.device);
  const std::vector<Checkpoint> all = checkpoints_of(volume, id.log);
  const auto note = !all.empty() && all.back().size > id.seq ? checkpoint_note(all.back(), *archive.roster())
                                                             : std::nullopt;
  if (!note) throw NotProven("the archive holds no sound checkpoint that covers that stamp");
  out.write(bytes_of(note->text));
  if (arguments.json()) {
    print(Json::object().set("entries", all.back().size).set("verifier_key", note->verifier_key));
  } else {
    print_row("Checkpoint", fmt::format("{}, of {} entries", out.path().string(), all.back().size));
    print_row("Verifier key", note->verifier_key);
  }
  return kYes;
}

int run_export(const Arguments& arguments) {
  const Archive archive = open_archive(arguments, "ARCHIVE");
  const Selection selection = selection_of(arguments, archive);
  if (arguments.has("ID") == (selection.during || !selection.devices.empty()))
    throw BadInput("give either a stamp's id, or a span with --from, --to or --devices");
  const Destination out(arguments, "--out",
                        arguments.has("--checkpoint") ? Content::other
                        : arguments.has("ID")         ? Content::record
                                                      : Content::excerpt);
  if (arguments.has("--checkpoint")) return export_checkpoint(archive, arguments, out);
  const bool single = arguments.has("ID");
  const std::vector<std::string> files =
      single ? export_record(archive, id_in(arguments), out) : std::vector{out.path().string()};
  const std::uint64_t records = single ? 1 : write_excerpt(archive, selection, out.path());
  Json names = Json::array();
  for (const std::string& file : files) names.push(file);
  if (arguments.json()) {
    print(Json::object().set("records", records).set("files", names));
    return kYes;
  }
  print_row(single ? "Record" : "Excerpt",
            single ? files[0] : fmt::format("{}, with {} records", files[0], records));
  for (std::size_t note = 1; note < files.size(); ++note) print_row("Note", files[note]);
  return kYes;
}

int run_timeline(const Arguments& arguments) {
  std::optional<Destination> csv;
  std::optional<Destination> page;
  if (arguments.has("--csv")) csv.emplace(arguments, "--csv", Content::other);
  if (arguments.has("--html")) page.emplace(arguments, "--html", Content::other);
  if (arguments.json() && !csv && !page) throw BadInput("with --json, give --csv or --html");
  const Archive archive = open_archive(arguments, "ARCHIVE");
  const Selection selection = selection_of(arguments, archive);
  Events events = select_events(archive, selection, kMaxEvents, jobs_of(arguments));
  for (const std::string& problem : events.problems) warn(problem);
  if (events.timeless > 0)
    warn(fmt::format(
        "{} unsynchronized stamps have no time to select them by; `meshtime reconcile` may find one",
        events.timeless));

  const std::vector<TimelineRow> rows = arrange(std::move(events.verified));
  const auto ordered = std::count_if(rows.begin(), rows.end(), [](const TimelineRow& row) {
    return row.previous.order != Order::cannot_tell;
  });
  if (csv) csv->write(bytes_of(timeline_csv(rows)));
  if (page) page->write(bytes_of(timeline_page(rows, format_span)));
  if (arguments.json()) {
    print(Json::object()
              .set("events", rows.size())
              .set("ordered", ordered)
              .set("unproven", events.problems.size())
              .set("timeless", events.timeless));
  } else if (csv || page) {
    print_line(fmt::format("{} events; {} are surely ordered against the one before", rows.size(), ordered));
  } else {
    fmt::print("{}", timeline_csv(rows));
  }
  return events.problems.empty() ? kYes : kNo;
}

}  // namespace

void add_archive_commands(Commands& commands) {
  const Parameter archive{"ARCHIVE", Parameter::required, "An archive's folder, or an excerpt"};
  commands.push_back(
      {"reconcile", "Write signed notes that narrow stamps by later evidence; no record is changed",
       with_trust(
           {{"ARCHIVE", Parameter::required, "An archive's folder"},
            {"--key", Parameter::optional, "The private key to sign with (default: the archive's own)"},
            jobs_parameter()}),
       run_reconcile});
  commands.push_back(
      {"export", "Write one record, or an excerpt of a span, as a file that verifies by itself",
       with_trust(with_selection(
           {archive,
            {"ID", Parameter::optional, "A stamp's id"},
            {"--checkpoint", Parameter::flag, "Write the C2SP checkpoint of the stamp's log instead"},
            {"--out", Parameter::required, "The file to write"}})),
       run_export});
  commands.push_back(
      {"timeline", "List events from all devices, with what is proven about their order",
       with_trust(with_selection({archive,
                                  {"--csv", Parameter::optional, "Write CSV here (default: standard output)"},
                                  {"--html", Parameter::optional, "Write a page with error bars here"},
                                  jobs_parameter()})),
       run_timeline});
}

}  // namespace meshtime::cli
