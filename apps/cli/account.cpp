#include "account.h"

#include "device/evidence/part.h"
#include "device/evidence/v1/grounds.h"
#include "output.h"
#include "report_text.h"
#include "verify/standing.h"

namespace meshtime::cli {
namespace {

/// A survey, in either version of evidence.
struct Survey {
  std::optional<GroupId> group;  ///< Absent for true time.
  Bearing bearing;
  bool claims_are_signed = false;
};

Survey survey_of(const v1::StatedFix& stated) {
  const auto& fix = stated.fix;
  Survey survey{.bearing = {.at = fix.at}, .claims_are_signed = true};
  if (fix.view.charter) survey.group = fix.view.subject;
  if (fix.pulse) survey.bearing.own_feed = fix.pulse->time.half_width();
  for (std::size_t r = 0; r < fix.view.rulers(); ++r) {
    if (fix.view.is_ruler(r, fix.view.self)) survey.bearing.own = r;
  }
  for (const auto& witness : fix.witnesses) {
    const auto& claim = witness.statement.claim;
    Voucher voucher{claim.device, 0, witness.crossing.at(claim.at, fix.view.link_freedom()).half_width()};
    for (std::size_t r = 0; r < fix.view.rulers(); ++r) {
      const auto said = claimed(fix.view, claim, r);
      if (said && (witness.rulers >> r & 1U) != 0)
        voucher.claim = std::max(voucher.claim, said->bounds.half_width());
    }
    survey.bearing.vouchers.push_back(voucher);
  }
  for (const auto& left : stated.left_out) survey.bearing.left_out.push_back({left.device, left.verdict});
  return survey;
}

class Teller {
 public:
  Teller(const Answer& answer, const Exhibits& exhibits) : answer_(answer), exhibits_(exhibits) {}

  void tell(const std::optional<BoundTerms>& terms) {
    if (!terms || !answer_.interval)
      return account.say("\nThe issuer had no mesh time, so it claims no mine-wide interval.");
    account.say("\nThe half-width of {} is the sum of", format_span(answer_.interval->half_width()));
    account.terms = Json::object();
    for (const Term& term : list_terms(*terms)) {
      account.say("  {:>10}  {}", format_span(term.size), term.meaning);
      account.terms.set(std::string(term.name) + "_ns", Json::nanos(term.size));
    }
  }

  void tell(const v1::ProvenCertificate& proven) {
    const auto& certificate = proven.certificate;
    Json json = tell_datum(proven.group, certificate.charter.members, {certificate.from, certificate.until});
    if (const Seats* seats = proven.mine_wide() ? assume_voters(certificate.seating) : nullptr) {
      account.say("  Certificate {} holds for the whole mine: {} of {} voters signed it, and {} are needed.",
                  certificate.number, proven.votes.size(), seats->voters.size(), seats->quorum());
    } else {
      account.say("  Certificate {} holds for that group only: {} of its {} members signed it.",
                  certificate.number, proven.endorsements.size(), certificate.charter.members.size());
    }
    if (certificate.anchored_from) account.say("  It admits an anchor.");
    account.certificates.push(json.set("number", certificate.number)
                                  .set("mine_wide", proven.mine_wide())
                                  .set("signers", proven.votes.size() + proven.endorsements.size()));
  }

  void tell(const Footing& footing) {
    const auto time = footing ? footing.time(answer_.counter) : std::nullopt;
    if (!time) return;
    Interval<MeshTime> span = *time;
    std::uint32_t seating = 0;
    for (const auto& line : footing.datum->lines) {
      if (!line) continue;
      span = span.hull({line->knee - line->before, line->until()});
      seating = std::max(seating, line->seating);
    }
    Json json = tell_datum(footing.group(), footing.datum->charter.members, span);
    const LeaseState lease = footing.lease(*time);
    if (!lease.margin) {
      account.say("  It had no lease from the voters, so its time holds for that group only.");
    } else if (assume_voters(seating) != nullptr) {
      account.say(
          "  Its members had a lease from a quorum of voters, so its time holds for the whole mine{}.",
          *lease.margin > 0 ? ", to within " + format_span(*lease.margin) : "");
    }
    if (lease.admits_anchor) account.say("  It admits an anchor.");
    account.certificates.push(json.set("mine_wide", lease.margin.has_value()).set("signers", 0));
    tell(Survey{footing.group(), *footing.bearing});
  }

  void tell(const Mark& mark) {
    account.say("\nThe issuer had mesh time to +- {}, {}. That bound widens as fast as mesh time could move.",
                format_span(mark.bounds.half_width()), before_the_event(mark.at.ns));
  }

  void tell(const Survey& survey) {
    const Bearing& bearing = survey.bearing;
    const std::string subject = survey.group ? "the datum of group " + to_hex(*survey.group) : "true time";
    account.say("\nThe issuer surveyed {} {}.", subject, before_the_event(bearing.at));
    if (bearing.own) account.say("  It is itself a member of that datum.");
    if (bearing.own_feed)
      account.say("  Its own feed gave true time to +- {}.", format_span(*bearing.own_feed));
    Json vouched = Json::array();
    for (const Voucher& voucher : bearing.vouchers) vouched.push(tell(voucher, survey.claims_are_signed));
    Json left_out = Json::array();
    for (const LeftOut& left : bearing.left_out) left_out.push(tell(left));
    account.fixes.push(Json::object()
                           .set("subject", subject)
                           .set("age_ns", Json::nanos(answer_.counter.ns - bearing.at))
                           .set("claims_signed", survey.claims_are_signed)
                           .set("vouched", vouched)
                           .set("left_out", left_out));
  }

  Account account;

 private:
  [[nodiscard]] std::string before_the_event(Nanos counter) const {
    const Nanos age = answer_.counter.ns - counter;
    return fmt::format("{} {} the event", format_span(std::abs(age)), age < 0 ? "after" : "before");
  }

  template <class Members>
  Json tell_datum(GroupId group, const Members& members, Interval<MeshTime> span) {
    std::vector<std::string> names;
    names.reserve(members.size());
    Json listed = Json::array();
    for (const auto& member : members) {
      names.push_back(exhibits_.describe(member.device));
      listed.push(member.device);
    }
    account.say("\nGroup {} turns the counters of its datum into time: {}.", to_hex(group),
                fmt::join(names, ", "));
    account.say("  Their lines run for {} from {}; outside that, bounds widen.", format_span(span.width()),
                format_time(span.earliest.ns, false));
    return Json::object()
        .set("group", to_hex(group))
        .set("from_ns", Json::nanos(span.earliest.ns))
        .set("until_ns", Json::nanos(span.latest.ns))
        .set("datum", listed);
  }

  const Seats* assume_voters(std::uint32_t seating) {
    const Seats* seats = exhibits_.roster()->seats(seating);
    if (seats == nullptr) return nullptr;
    const std::string assumption =
        fmt::format("At most {} of the {} voters were faulty.", seats->faulty, seats->voters.size());
    if (std::ranges::count(account.assumptions, assumption) == 0) account.assumptions.push_back(assumption);
    return seats;
  }

  Json tell(const Voucher& voucher, bool is_signed) {
    account.say("  It relied on {}: {} +- {}, and its link +- {}.", exhibits_.describe(voucher.device),
                is_signed ? "its signed claim is" : "by the issuer's account it claimed",
                format_span(voucher.claim), format_span(voucher.link));
    if (is_revoked(*exhibits_.roster(), *exhibits_.roster(), voucher.device))
      account.say("    That device has been revoked.");
    return Json::object()
        .set("device", voucher.device)
        .set("claim_ns", Json::nanos(voucher.claim))
        .set("link_ns", Json::nanos(voucher.link));
  }

  Json tell(const LeftOut& left) {
    const auto verdict = static_cast<Verdict>(left.verdict);
    const std::string_view why = verdict <= Verdict::bad_frame ? name(verdict) : "unknown";
    account.say(
        "  It left out {}: {}.", exhibits_.describe(left.device),
        verdict == Verdict::silent ? "not heard lately" : fmt::format("it had flagged it as {}", why));
    return Json::object().set("device", left.device).set("why", why);
  }

  const Answer& answer_;
  const Exhibits& exhibits_;
};

}  // namespace

Account account_of_evidence(const VerifiedRecord& record, const Exhibits& exhibits) {
  const Answer& answer = record.stamp().answer;
  const Reading reading{record.entry.log.device, answer.boot, answer.counter, answer.time};
  Verifier verifier(exhibits.roster());
  const std::vector<PartPtr> parts = verifier.open_parts(record.entry, record.index);
  Teller teller(answer, exhibits);
  if (is_version_1(parts)) {
    teller.tell(v1::terms_of(v1::grounds_of(parts, reading), answer));
    for (const PartPtr& part : parts) {
      if (const auto* proven = std::get_if<v1::ProvenCertificate>(&part->content)) teller.tell(*proven);
      if (const auto* stated = std::get_if<v1::StatedFix>(&part->content)) teller.tell(survey_of(*stated));
    }
    return teller.account;
  }
  const Grounds grounds = grounds_of(parts, reading, *verifier.roster_of(record.entry));
  teller.tell(terms_of(grounds, answer, record.entry.terms.ratings));
  teller.tell(grounds.group);
  teller.tell(grounds.other);
  if (grounds.mark) teller.tell(*grounds.mark);
  if (grounds.truth) teller.tell(Survey{std::nullopt, *grounds.truth});
  return teller.account;
}

}  // namespace meshtime::cli
