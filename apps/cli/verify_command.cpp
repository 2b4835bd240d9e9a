// The command that checks one record offline.
#include <fmt/core.h>

#include "command.h"
#include "common/base/error.h"
#include "device/record/verify.h"
#include "device/roster/signed_roster.h"
#include "files.h"
#include "host/os/files.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "output.h"

namespace meshtime::cli {
namespace {

VerifiedRecord check(const Arguments& arguments) {
  const MappedFile file = map_file(arguments.text("RECORD"), kMaxRecordBytes);
  const RosterPtr roster = load_roster(arguments.text("--roster"));
  std::optional<Digest> event;
  if (arguments.has("--event")) event = digest_file(arguments.text("--event"));
  if (arguments.has("--authority"))
    require_authority(*roster, parse_public_key(arguments.text("--authority")));

  VerifiedRecord record = verify_record(file.bytes, roster);
  if (event && *event != record.stamp().digest) {
    throw NotProven(fmt::format("the record is sound, but {} is not the event that it stamps",
                                arguments.text("--event")));
  }
  return record;
}

void show(const VerifiedRecord& record, const Arguments& arguments) {
  const Stamp& stamp = record.stamp();
  const Terms& terms = record.entry.terms;
  if (arguments.json()) {
    print(to_json(stamp.answer)
              .set("verified", true)
              .set("id", to_string(record.id()))
              .set("device", record.entry.log.device)
              .set("digest", to_hex(stamp.digest))
              .set("event_checked", arguments.has("--event"))
              .set("authority", to_hex(terms.authority))
              .set("roster_version", terms.roster_version)
              .set("caution", record.caution.empty() ? Json() : Json(record.caution)));
    return;
  }
  print_line(stamp.answer.interval
                 ? "VERIFIED: the signatures hold, and the evidence gives exactly this bound"
                 : "VERIFIED: the signature holds, but the device had no mesh time to give");
  if (!record.caution.empty()) print_row("Caution", record.caution);
  print_row("Stamp", fmt::format("{}, by device {}", to_string(record.id()), record.entry.log.device));
  print_row("Event", fmt::format("SHA-256 {} ({})", to_hex(stamp.digest),
                                 arguments.has("--event") ? "matches the file" : "no file was checked"));
  print_rows(stamp.answer);
  print_row("Authority", fmt::format("{}, roster version {}", to_hex(terms.authority), terms.roster_version));
}

int verify(const Arguments& arguments) {
  try {
    show(check(arguments), arguments);
    return kYes;
  } catch (const NotProven& failure) {
    if (arguments.json()) {
      print(Json::object().set("verified", false).set("error", failure.what()).set("exit_code", kNo));
    } else {
      print_line(fmt::format("NOT VERIFIED: {}", failure.what()));
    }
    return kNo;
  }
}

}  // namespace

void add_verify_command(Commands& commands) {
  commands.push_back(
      {"verify",
       "Check a record offline: its signatures, then its bound, recomputed from its evidence",
       {{"RECORD", Parameter::required, "The record"},
        {"--roster", Parameter::required, "The mine's roster, no older than the record"},
        {"--event", Parameter::optional, "Also check that this is the file that was stamped"},
        {"--authority", Parameter::optional, "Also check the roster against this public key, in hex"}},
       verify});
}

}  // namespace meshtime::cli
