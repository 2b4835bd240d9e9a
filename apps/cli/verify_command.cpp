// The command that checks one record offline.
#include <fmt/core.h>

#include "common/base/error.h"
#include "corroboration_text.h"
#include "exhibits.h"
#include "files.h"
#include "inquiry/names.h"
#include "output.h"

namespace meshtime::cli {
namespace {

std::string headline(const VerifiedRecord& record, const inquiry::Judgement& judgement) {
  const Answer& answer = record.stamp().answer;
  if (judgement.in_doubt) return "IN DOUBT: the signatures hold, yet the record may be false";
  if (!judgement.caution.empty())
    return "VERIFIED, WITH A CAUTION: the signatures hold and the evidence gives exactly this bound";
  if (!answer.interval && !answer.group_interval && !answer.true_interval)
    return "VERIFIED: the signature holds, but the device had no mesh time to give";
  if (const std::string late = record.corroboration.lateness(); !late.empty())
    return "VERIFIED: the signatures hold and the evidence gives exactly this bound, but " + late;
  if (record.corroboration.vouched)
    return "VERIFIED: the signatures hold, the evidence gives exactly this bound, and neighbours vouch for "
           "it";
  if (record.corroboration.vouching.size() > 1)
    return "VERIFIED: the signatures hold and the evidence gives exactly this bound, but it is the issuer's "
           "word, as no survey shows that its witnesses were neighbours";
  if (!record.corroboration.vouching.empty())
    return "VERIFIED: the signatures hold and the evidence gives exactly this bound, but only one neighbour "
           "vouches for it";
  const ReadingBounds& vouched = record.corroboration.bounds;
  return vouched.interval || vouched.group_interval || vouched.true_interval
             ? "VERIFIED: the signatures hold and the evidence gives exactly this bound, but part of it is "
               "the issuer's word"
             : "VERIFIED: the signatures hold and the evidence gives exactly this bound, but it is the "
               "issuer's word";
}

int show(const VerifiedRecord& record, const Exhibits& exhibits, const Arguments& arguments) {
  const Stamp& stamp = record.stamp();
  const Terms& terms = record.entry.terms;
  const inquiry::Judgement judgement = exhibits.judge(record);
  if (judgement.refuted) throw NotProven(judgement.caution);
  const int code = judgement.in_doubt ? kNo : kYes;
  if (arguments.json()) {
    const Json json = to_json(stamp.answer)
                          .set("verified", !judgement.in_doubt)
                          .set("id", to_string(record.id()))
                          .set("device", record.entry.log.device)
                          .set("digest", to_hex(stamp.digest))
                          .set("event_checked", arguments.has("--event"))
                          .set("authority", to_hex(terms.authority))
                          .set("roster_version", terms.roster_version)
                          .set("roster_digest", terms.binding ? Json(to_hex(terms.binding->digest)) : Json());
    print(with_neighbours(exhibits.with_judgement(json, judgement), record, exhibits));
    return code;
  }
  print_line(headline(record, judgement));
  exhibits.print_judgement(judgement);
  if (record.disowned && !arguments.has("--archive"))
    print_row(
        "Cover",
        "if the authority has signed one, give --archive, or `meshtime export` the record with its proof");
  print_row("Stamp", fmt::format("{}, by {}", to_string(record.id()), exhibits.describe_issuer(record)));
  print_label_and_place(record, exhibits);
  print_row("Event", fmt::format("SHA-256 {} ({})", to_hex(stamp.digest),
                                 arguments.has("--event") ? "matches the file" : "no file was checked"));
  print_row("Authority",
            fmt::format("{}, roster version {}{}", to_hex(terms.authority), terms.roster_version,
                        terms.binding ? "" : " (this old record does not bind the roster's names)"));
  print_both_bounds(record, *exhibits.roster());
  return code;
}

int check(const Arguments& arguments) {
  const Exhibits exhibits(arguments);
  std::optional<Digest> event;
  if (arguments.has("--event")) event = digest_file(arguments.text("--event"));
  const VerifiedRecord record = exhibits.verify(arguments.text("RECORD"), arguments.list("--receipts"));
  if (event && *event != record.stamp().digest) {
    throw NotProven(fmt::format("the record is sound, but {} is not the event that it stamps",
                                arguments.text("--event")));
  }
  return show(record, exhibits, arguments);
}

int verify(const Arguments& arguments) {
  try {
    return check(arguments);
  } catch (const NotProven& failure) {
    const std::string why = failure.what();
    if (arguments.json()) {
      print(Json::object().set("verified", false).set("error", why).set("exit_code", kNo));
    } else {
      print_line(fmt::format("NOT VERIFIED: {}", why));
    }
    return kNo;
  }
}

}  // namespace

void add_verify_command(Commands& commands) {
  commands.push_back(
      {"verify", "Check a record offline: its signatures, its bound, and what its issuer's neighbours signed",
       with_trust({{"RECORD", Parameter::required, "A record, or with --archive its id"},
                   {"--event", Parameter::optional, "Also check that this is the file that was stamped"},
                   {"--receipts", Parameter::any_number, "More receipts, besides any in RECORD.receipts"},
                   {"--archive", Parameter::optional,
                    "Also check it against this archive's entry, receipts and flags"}}),
       verify});
}

}  // namespace meshtime::cli
