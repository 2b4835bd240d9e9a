// The command that says in plain words how a stamp was derived.
#include <fmt/format.h>

#include "common/utc/utc.h"
#include "corroboration_text.h"
#include "device/evidence/part.h"
#include "device/evidence/v1/grounds.h"
#include "device/roster/standing.h"
#include "exhibits.h"
#include "inquiry/reconcile.h"
#include "output.h"
#include "report_text.h"

namespace meshtime::cli {
namespace {

/// Builds the account as text and as JSON at once.
class Account {
 public:
  Account(const Exhibits& exhibits, const VerifiedRecord& record)
      : exhibits_(exhibits),
        record_(record),
        answer_(record.stamp().answer),
        parts_(Verifier(exhibits.roster()).open_parts(record.entry, record.index)),
        grounds_(
            v1::grounds_of(parts_, {record.entry.log.device, answer_.boot, answer_.counter, answer_.time})) {
    add_terms();
    for (const PartPtr& part : parts_) std::visit([this](const auto& held) { add(held); }, part->content);
    add_assumptions();
    add_notes();
  }

  void show(bool json) const {
    const std::string id = to_string(record_.id());
    const inquiry::Judgement judgement = exhibits_.judge(record_);
    if (json) {
      const Json account = to_json(answer_)
                               .set("id", id)
                               .set("device", record_.entry.log.device)
                               .set("terms", terms_)
                               .set("certificates", certificates_)
                               .set("fixes", fixes_)
                               .set("assumptions", assumptions_)
                               .set("reconciled", reconciled_);
      return print(
          with_neighbours(exhibits_.with_judgement(account, judgement), record_, *exhibits_.roster()));
    }
    print_row("Stamp",
              fmt::format("{}, by {}; it verifies", id, exhibits_.describe(record_.entry.log.device)));
    if (!record_.stamp().label.empty()) print_row("Label", record_.stamp().label);
    exhibits_.print_judgement(judgement);
    print_both_bounds(record_, *exhibits_.roster());
    for (const std::string& line : lines_) print_line(line);
  }

 private:
  template <class... Values>
  void say(fmt::format_string<Values...> words, Values&&... values) {
    lines_.push_back(fmt::format(words, std::forward<Values>(values)...));
  }

  void add(const auto& /*later*/) {}

  void add_terms() {
    const auto terms = v1::terms_of(grounds_, answer_);
    if (!terms || !answer_.interval)
      return say("\nThe issuer had no mesh time, so it recorded its counter and claims no interval.");
    say("\nThe half-width of {} is the sum of", format_span(answer_.interval->half_width()));
    terms_ = Json::object();
    for (const Term& term : list_terms(*terms)) {
      say("  {:>10}  {}", format_span(term.size), term.meaning);
      terms_.set(std::string(term.name) + "_ns", Json::nanos(term.size));
    }
  }

  void add(const v1::ProvenCertificate& proven) {
    const v1::Certificate& certificate = proven.certificate;
    std::vector<DeviceId> members;
    Json listed = Json::array();
    for (const Member& member : certificate.charter.members) {
      members.push_back(member.device);
      listed.push(member.device);
    }
    say("\nCertificate {} of group {} turns the counters of its datum, devices {}, into time.",
        certificate.number, to_hex(proven.group), fmt::join(members, ", "));
    say("  It runs for {} from {}; outside that, bounds widen.", format_span(certificate.span()),
        format_utc(certificate.from.ns));
    if (const Seats* seats = exhibits_.roster()->seats(certificate.seating);
        proven.mine_wide() && seats != nullptr) {
      say("  It holds for the whole mine: {} of {} voters signed it, and {} are needed.", proven.votes.size(),
          seats->voters.size(), seats->quorum());
      assume(fmt::format("At most {} of the {} voters were faulty.", seats->faulty, seats->voters.size()));
    } else {
      say("  It holds for that group only: {} of its {} members signed it.", proven.endorsements.size(),
          members.size());
    }
    if (certificate.anchored_from) say("  It admits an anchor.");
    certificates_.push(Json::object()
                           .set("group", to_hex(proven.group))
                           .set("number", certificate.number)
                           .set("mine_wide", proven.mine_wide())
                           .set("signers", proven.votes.size() + proven.endorsements.size())
                           .set("from_ns", Json::nanos(certificate.from.ns))
                           .set("until_ns", Json::nanos(certificate.until.ns))
                           .set("datum", listed));
  }

  void add(const v1::StatedFix& stated) {
    const v1::Fix& fix = stated.fix;
    const std::string subject =
        fix.view.charter ? "the datum of group " + to_hex(fix.view.subject) : "true time";
    const Nanos age = answer_.counter.ns - fix.at;
    say("\nThe issuer surveyed {} {} {} the event.", subject, format_span(std::abs(age)),
        age < 0 ? "after" : "before");
    for (std::size_t r = 0; r < fix.view.rulers(); ++r) {
      if (fix.view.is_ruler(r, fix.view.self)) say("  It is itself a member of that datum.");
    }
    if (fix.pulse) say("  Its own feed gave true time to +- {}.", format_span(fix.pulse->time.half_width()));
    Json vouched = Json::array();
    for (const v1::Witness& witness : fix.witnesses) vouched.push(add(fix, witness));
    Json left_out = Json::array();
    for (const LeftOut& left : stated.left_out) {
      const auto verdict = static_cast<Verdict>(left.verdict);
      const std::string_view why = verdict <= Verdict::bad_frame ? name(verdict) : "unknown";
      say("  It left out {}: {}.", exhibits_.describe(left.device),
          verdict == Verdict::silent ? "not heard lately" : fmt::format("flagged as {}", why));
      left_out.push(Json::object().set("device", left.device).set("why", why));
    }
    fixes_.push(Json::object()
                    .set("subject", subject)
                    .set("age_ns", Json::nanos(age))
                    .set("vouched", vouched)
                    .set("left_out", left_out));
  }

  Json add(const v1::Fix& fix, const v1::Witness& witness) {
    const v1::Claim& claim = witness.statement.claim;
    Nanos own = 0;
    for (std::size_t r = 0; r < fix.view.rulers(); ++r) {
      const auto said = v1::claimed(fix.view, claim, r);
      if (said && (witness.rulers >> r & 1U) != 0) own = std::max(own, said->bounds.half_width());
    }
    const Nanos link = witness.crossing.at(claim.at, fix.view.link_freedom()).half_width();
    say("  Vouched for by {}: its signed claim is +- {}, and its link +- {}.",
        exhibits_.describe(claim.device), format_span(own), format_span(link));
    const std::string caution = judge_witness(*exhibits_.roster(), claim.device, earliest_instant(answer_));
    if (!caution.empty()) say("    Caution: {}.", caution);
    return Json::object()
        .set("device", claim.device)
        .set("claim_ns", Json::nanos(own))
        .set("link_ns", Json::nanos(link));
  }

  void assume(const std::string& assumption) {
    assumed_.push_back(assumption);
    assumptions_.push(assumption);
  }

  void add_assumptions() {
    const Terms& terms = record_.entry.terms;
    const Ratings& rated = terms.ratings;
    const auto ppm = [](std::int64_t ppb) { return static_cast<double>(ppb) / kPpm; };
    assume(
        terms.tolerated_faults > 0
            ? "The issuer was sound, and at most one of its neighbours was not: each edge is the second best."
            : "The issuer and all its neighbours were sound: the roster tolerates no fault.");
    assume(fmt::format("Oscillators ran within {} ppm of true, and stepped by at most {} ppm once a minute.",
                       ppm(rated.offset_ppb), ppm(rated.shock_ppb)));
    assume(
        fmt::format("Their rates wandered by at most {} ppb a second ({} on a vehicle), and they ticked "
                    "every {} ns or less.",
                    rated.wander_ppb_s, rated.vehicle_wander_ppb_s, rated.tick_ns));
    assume(
        fmt::format("No frame took less than {}{}. Links need not have been symmetric.",
                    format_span(rated.fixed_delay_ns),
                    rated.bit_rate > 0 ? fmt::format(" plus its length at {} bit/s", rated.bit_rate) : ""));
    say("\nIt assumes, by version {} of the roster:", terms.roster_version);
    for (const std::string& assumption : assumed_) say("  {}", assumption);
  }

  void add_notes() {
    if (exhibits_.archive() == nullptr) return;
    std::vector<std::string> problems;
    const inquiry::NoteBook book(exhibits_.archive()->notes(record_.entry.log.device), exhibits_.roster(),
                                 problems);
    for (const std::string& problem : problems) warn(problem);
    inquiry::Timing timing = inquiry::timing_of(record_.entry, record_.index);
    if (book.apply(timing).empty()) return;
    reconciled_ = to_json(timing.answer);
    say("\nLater notes tie it to the issuer's better answers. If its counter kept its rating in between:");
    const auto show_bound = [&](std::string_view scale, const auto& bound) {
      if (bound)
        say("  {} was {} +- {}.", scale, format_utc(bound->middle().ns), format_span(bound->half_width()));
    };
    show_bound("Mesh time", timing.answer.interval);
    show_bound("True time", timing.answer.true_interval);
  }

  const Exhibits& exhibits_;
  const VerifiedRecord& record_;
  const Answer& answer_;
  std::vector<PartPtr> parts_;
  v1::Grounds grounds_;
  std::vector<std::string> lines_;
  std::vector<std::string> assumed_;
  Json terms_;
  Json certificates_ = Json::array();
  Json fixes_ = Json::array();
  Json assumptions_ = Json::array();
  Json reconciled_;
};

int explain(const Arguments& arguments) {
  const Exhibits exhibits(arguments);
  const VerifiedRecord record = exhibits.open(arguments.text("RECORD"));
  Account(exhibits, record).show(arguments.json());
  return kYes;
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
