// The commands that draw on a whole archive: reconcile and export.
#include <fmt/core.h>

#include "archive_report.h"
#include "common/base/error.h"
#include "exhibits.h"
#include "files.h"
#include "host/os/files.h"
#include "host/provision/keys.h"
#include "inquiry/custody/excerpt.h"
#include "inquiry/notes/reconcile.h"
#include "output.h"
#include "receipts_file.h"

namespace meshtime::cli {
namespace {

using namespace inquiry;

int run_reconcile(const Arguments& arguments) {
  const Archive archive = open_archive(arguments, "ARCHIVE");
  const KeyPair key = arguments.has("--key") ? read_key(given_key_file(arguments)) : archive.own_key();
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
              .set("estimated", counts.estimated.load())
              .set("hindsight", counts.hindsight.load())
              .set("in_hindsight", counts.in_hindsight.load())
              .set("withheld", counts.withheld.load())
              .set("signer", to_hex(key.public_key)));
    return kYes;
  }
  print_row("Notes", fmt::format("{}, signed by {}", counts.notes.load(), to_hex(key.public_key)));
  print_row("Mine-wide",
            fmt::format("of {} records, {} are narrower, and {} that had no interval now have one",
                        counts.records.load(), counts.narrower.load(), counts.dated.load()));
  print_row("True time", fmt::format("{} are narrower or newly bounded", counts.narrower_true.load()));
  if (counts.hindsight > 0)
    print_row("Hindsight", fmt::format("{} records around splits are on one clock with the other side's",
                                       counts.in_hindsight.load()));
  if (counts.estimated > 0)
    print_row("Estimated", fmt::format("{} have a time that is not proven, as nobody watched their counters",
                                       counts.estimated.load()));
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

/// Writes a record, and beside it its receipts and the notes that narrow it.
int export_record(const Archive& archive, const Arguments& arguments, const Destination& out) {
  const StampId id = id_in(arguments);
  const Bytes bytes = archive.record(id);
  const Judge judge(archive, jobs_of(arguments));
  VerifiedRecord record = verify_record(bytes, archive.roster());
  record.disowned = !judge.covers().stands(record.entry);
  std::vector<std::pair<Destination, Bytes>> files{{out, bytes}};
  NoteBook notes(judge, id.log.device, judge.dossier(id.log.device), {}, covering(record.stamp().answer));
  notes.sign_amendments();
  Judgement judgement = judge.on(record);
  if (const TryBook book(judge, id.log.device); const Tries* tries = book.of(id))
    tries->add_to(judgement, id);
  Timing timing = timing_of(record.entry, record.index);
  for (const OpenNote* note : notes.apply(timing, &judgement))
    files.emplace_back(Destination(fmt::format("{}.{}.note", out.path().string(), files.size())),
                       note->bytes);
  if (const auto proof = judge.covers().proof(id.log, id.seq, record.hash)) {
    files.emplace_back(Destination(cover_beside(out.path())), encode_cover_proof(*proof));
  } else if (!record.disowned && is_revoked(*archive.roster(), record.entry)) {
    warn(
        "the archive lacks earlier entries of this record's cover, so it verifies only with --archive. If "
        "they are retired, mount their shelf");
  }
  std::vector<Receipt> receipts;
  archive.volume(id.log.device).walk({id.log, id.seq, id.seq + 1}, {.on_receipt = [&](const Receipt& each) {
                                       receipts.push_back(each);
                                     }});
  if (record_at(out.path())) make_way(out, to_string(id), true);
  save_with_receipts(out.path(), bytes, encode_receipts(receipts));
  sync_folder_of(out.path());
  Json names = Json::array();
  for (const auto& [file, content] : files) {
    if (file.path() != out.path()) file.write(content);
    names.push(file.path().string());
    if (!arguments.json())
      print_row(file.path() == out.path()             ? "Record"
                : file.path().extension() == ".cover" ? "Cover"
                                                      : "Note",
                file.path().string());
  }
  if (!arguments.json()) print_row("Receipts", receipts_beside(out.path()).string());
  for (const std::string& problem : notes.problems()) warn(problem);
  if (arguments.json()) {
    print(Json::object()
              .set("records", 1)
              .set("files", names)
              .set("receipts", receipts_beside(out.path()).string())
              .set("caution", judgement.caution.empty() ? Json() : Json(judgement.caution))
              .set("in_doubt", judgement.in_doubt));
  } else if (!judgement.caution.empty()) {
    print_row(judgement.in_doubt ? "IN DOUBT" : "Caution", judgement.caution);
  }
  return notes.problems().empty() && !judgement.in_doubt ? kYes : kNo;
}

int export_span(const Archive& archive, const Selection& selection, const Arguments& arguments,
                const Destination& out) {
  const Excerpted made = write_excerpt(archive, selection, out.path(), jobs_of(arguments));
  const int code = warn_of_missing(made.missing, *archive.roster(), arguments.json());
  if (made.records == 0) throw NotProven("the archive holds no record in that span");
  if (!arguments.json()) warn_if_guessable(made);
  if (arguments.json()) {
    print(Json::object()
              .set("records", made.records)
              .set("files", Json::array().push(out.path().string()))
              .set("root", to_hex(root_of(made.cut.manifest)))
              .set("sealed", made.cut.sealed == true)
              .set("guessable", made.is_guessable)
              .set("missing", to_json(made.missing, *archive.roster())));
  } else {
    print_row("Excerpt", fmt::format("{}, with {} records", arguments.text("--out"), made.records));
    print_row("Cut from root", describe_origin(made));
  }
  return code;
}

/// Writes the latest checkpoint that covers a stamp, as a C2SP note.
int export_checkpoint(const Archive& archive, const Arguments& arguments, const Destination& out) {
  const StampId id = id_in(arguments);
  Volume volume = archive.volume(id.log.device);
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
  if (!arguments.has("ID")) return export_span(archive, selection, arguments, out);
  return export_record(archive, arguments, out);
}

}  // namespace

void add_archive_commands(Commands& commands) {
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
           {archive_parameter(),
            {"ID", Parameter::optional, "A stamp's id"},
            {"--checkpoint", Parameter::flag, "Write the C2SP checkpoint of the stamp's log instead"},
            {"--out", Parameter::required, "The file to write"},
            jobs_parameter()})),
       run_export});
}

}  // namespace meshtime::cli
