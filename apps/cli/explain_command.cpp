// The command that says in plain words how a stamp was derived.
#include "account.h"
#include "corroboration_text.h"
#include "output.h"

namespace meshtime::cli {
namespace {

void add_assumptions(Account& account, const Terms& terms) {
  const Ratings& rated = terms.ratings;
  const auto ppm = [](std::int64_t ppb) { return static_cast<double>(ppb) / kPpm; };
  account.assumptions.insert(
      account.assumptions.end(),
      {terms.tolerated_faults > 0
           ? "The issuer was sound, and at most one of its neighbours was not: each edge is the second best."
           : "The issuer and all its neighbours were sound: the roster tolerates no fault.",
       fmt::format("Oscillators ran within {} ppm of true, and stepped by at most {} ppm once a minute.",
                   ppm(rated.offset_ppb), ppm(rated.shock_ppb)),
       fmt::format("Their rates wandered by at most {} ppb a second ({} on a vehicle), and they ticked "
                   "every {} ns or less.",
                   rated.wander_ppb_s, rated.vehicle_wander_ppb_s, rated.tick_ns),
       fmt::format("No frame took less than {}{}. Links need not have been symmetric.",
                   format_span(rated.fixed_delay_ns),
                   rated.bit_rate > 0 ? fmt::format(" plus its length at {} bit/s", rated.bit_rate) : "")});
  account.say("\nIt assumes, by version {} of the roster:", terms.roster_version);
  for (const std::string& assumption : account.assumptions) account.say("  {}", assumption);
}

/// Returns the answer as the archive's notes narrow it, or null if none does.
Json add_notes(Account& account, const VerifiedRecord& record, const Exhibits& exhibits,
               inquiry::Judgement& judgement) {
  const Timed timed = exhibits.time(record);
  for (const std::string& problem : timed.problems) warn(problem);
  if (timed.signers.empty()) return {};
  judgement.add(timed.of_notes.caution, false);
  const inquiry::Timing& timing = timed.timing;
  account.say(
      "\nLater notes tie it to the issuer's better answers. If its counter kept its rating in between:");
  const auto show_bound = [&](std::string_view scale, const auto& bound, bool proven) {
    if (bound)
      account.say("  {} was {}.", scale, format_bounds({bound->earliest.ns, bound->latest.ns}, proven));
  };
  show_bound("Mesh time", timing.answer.interval, timing.answer.anchored);
  show_bound("True time", timing.answer.true_interval, true);
  return to_json(timing.answer);
}

int explain(const Arguments& arguments) {
  const Exhibits exhibits(arguments);
  const VerifiedRecord record = exhibits.open(arguments.text("RECORD"));
  inquiry::Judgement judgement = exhibits.judge(record);
  Account account = account_of_evidence(record, exhibits);
  add_assumptions(account, record.entry.terms);
  const Json reconciled = add_notes(account, record, exhibits, judgement);
  const std::string id = to_string(record.id());
  const int code = judgement.in_doubt ? kNo : kYes;
  if (arguments.json()) {
    Json assumptions = Json::array();
    for (const std::string& assumption : account.assumptions) assumptions.push(assumption);
    const Json json = to_json(record.stamp().answer)
                          .set("id", id)
                          .set("device", record.entry.log.device)
                          .set("terms", account.terms)
                          .set("certificates", account.certificates)
                          .set("fixes", account.fixes)
                          .set("assumptions", assumptions)
                          .set("reconciled", reconciled);
    print(with_neighbours(exhibits.with_judgement(json, judgement), record, exhibits));
    return code;
  }
  print_row("Stamp", fmt::format("{}, by {}; {}", id, exhibits.describe_issuer(record),
                                 judgement.refuted    ? "the archive refutes it"
                                 : judgement.in_doubt ? "it is in doubt"
                                                      : "it verifies"));
  print_label_and_place(record, exhibits);
  exhibits.print_judgement(judgement);
  print_both_bounds(record, *exhibits.roster());
  for (const std::string& line : account.lines) print_line(line);
  return code;
}

}  // namespace

void add_explain_command(Commands& commands) {
  commands.push_back(
      {"explain",
       "Tell how a stamp was derived: its terms, who vouched, who was left out, and what it assumes",
       with_trust({{"RECORD", Parameter::required, "A record, or with --archive its id"},
                   {"--archive", Parameter::optional,
                    "Take the record, its notes and the roster from this archive"}}),
       explain});
}

}  // namespace meshtime::cli
