#include "device/timekeeper/explain_state.h"

#include <bit>

#include "device/roster/roles.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxLeftOut = 16;

// The share of set bits, from the oldest one on.
double share_of(std::uint32_t bits) {
  return bits == 0 ? 0 : static_cast<double>(std::popcount(bits)) / static_cast<double>(std::bit_width(bits));
}

std::optional<Nanos> offset_of(const Watch& watch, const Neighbour& neighbour) {
  const auto& trend = neighbour.estimator.trend();
  if (!trend) return std::nullopt;
  const Nanos when = trend->solve(neighbour.claim().at);
  return watch.consensus.offset_of(
      watch.survey.view(), {.claim = &neighbour.claim(), .leans = neighbour.leans(), .when = {when, when}});
}

}  // namespace

Reason why_no_lease(const Situation& situation, bool has_interval, bool beyond_feeds) {
  if (is_listed_as(&RosterEntry::revoked, situation.self.device, *situation.roster)) return Reason::revoked;
  if (!situation.followed || situation.orphan_for) {
    if (situation.uptime < 8 * Pace(situation.rules()).period) return Reason::starting;
    const auto liars = static_cast<std::size_t>(situation.rules().tolerated_faults);
    const bool too_few = situation.neighbourhood->count_sound(situation.now) <= liars ||
                         situation.neighbourhood->lacks_a_survey(situation.now);
    return too_few ? Reason::too_few_neighbours : Reason::no_survey;
  }
  switch (situation.followed->summary.obstacle) {
    case Obstacle::too_few_voters:
      return has_interval ? Reason::lease_expired : Reason::no_quorum;
    case Obstacle::awaiting_anchor:
      return Reason::awaiting_anchor;
    case Obstacle::placing_datum:
      return Reason::placing_datum;
    case Obstacle::cannot_save:
      return Reason::voters_cannot_save;
    case Obstacle::earlier_time_unknown:
      return beyond_feeds ? Reason::earlier_time_lost : Reason::earlier_time_unknown;
    case Obstacle::other_time:
      return Reason::other_time;
    case Obstacle::none:
      break;
  }
  return Reason::awaiting_lease;
}

Verdict verdict_on(const Neighbour& neighbour, std::span<const Voucher> vouchers, Nanos silence,
                   Counter now) {
  if (neighbour.flag) return *neighbour.flag;
  if (neighbour.vehicle) return Verdict::vehicle;
  if (now - neighbour.heard.counter >= silence) return Verdict::silent;
  if (!neighbour.confirmed || !neighbour.link_width) return Verdict::unconfirmed;
  const auto is_it = [&](const Voucher& voucher) { return voucher.device == neighbour.member().device; };
  return std::any_of(vouchers.begin(), vouchers.end(), is_it) ? Verdict::vouches : Verdict::agrees;
}

std::vector<LeftOut> left_out(const Neighbourhood& neighbourhood, Nanos silence, Counter now) {
  std::vector<LeftOut> left;
  for (const auto& neighbour : neighbourhood.all()) {
    const Verdict verdict = verdict_on(*neighbour, {}, silence, now);
    if ((verdict == Verdict::silent || is_flag(verdict)) && left.size() < kMaxLeftOut)
      left.push_back({neighbour->member().device, static_cast<std::uint8_t>(verdict)});
  }
  return left;
}

std::vector<NeighbourReport> report_neighbours(const Neighbourhood& neighbourhood, const Watch* watch,
                                               Nanos silence, Counter now) {
  const std::span<const Voucher> vouchers =
      watch != nullptr ? watch->bearing->vouchers : std::span<const Voucher>{};
  std::vector<NeighbourReport> reports;
  reports.reserve(neighbourhood.all().size());
  for (const auto& each : neighbourhood.all()) {
    const Neighbour& neighbour = *each;
    const auto& trend = neighbour.estimator.trend();
    reports.push_back(
        {.device = neighbour.member().device,
         .boot = neighbour.member().boot,
         .verdict = verdict_on(neighbour, vouchers, silence, now),
         .silent_for = now - neighbour.heard.counter,
         .heard_share = share_of(neighbour.heard_bits),
         .echoed_share = share_of(neighbour.echoed_bits >> 1U),
         .link_half_width = neighbour.link_width ? std::optional(*neighbour.link_width / 2) : std::nullopt,
         .offset = watch != nullptr ? offset_of(*watch, neighbour) : std::nullopt,
         .drift_ppm = trend ? std::optional(trend->ppb / kPpm) : std::nullopt});
  }
  return reports;
}

void report_group(KeeperReport& report, const Situation& situation) {
  const Roster& roster = *situation.roster;
  const auto voters = roster.voters();
  report.voter = std::find(voters.begin(), voters.end(), situation.self.device) != voters.end();
  report.seating = roster.seating();
  report.lone_feed =
      situation.own_feed && situation.uptime > kWaitForAnchors && situation.truth_silence > kWaitForAnchors;
  const auto& view = situation.followed;
  if (!view) return;
  for (const Member& member : view->datum().charter.members) report.datum.push_back(member.device);
  if (view->live) {
    report.seats_heard = view->summary.seats_heard;
    report.support = static_cast<std::size_t>(std::popcount(report.seats_heard));
    report.votes_to_spare =
        static_cast<std::int64_t>(report.support) - static_cast<std::int64_t>(roster.quorum());
  }
  for (const auto* each : {&situation.followed, &situation.former}) {
    const auto until = *each ? (*each)->summary.leased_until : std::nullopt;
    if (until && *until > view->time())
      report.lease_left = std::max(report.lease_left, {*until - view->time()});
  }
  // Corrections within the usual notice only keep the lines together.
  const std::int64_t slew_ppb = view->summary.correction_ppb;
  if (std::abs(slew_ppb) > 2 * situation.rules().ratings.shock_ppb + 3 * kPpm)
    report.line_slew_ppm = static_cast<double>(slew_ppb) / kPpm;
  if (const auto& time = report.answer.time) report.slew_left = view->time() - *time;
  if (report.answer.reason == Reason::awaiting_anchor)
    report.reason_lasts = std::max<Nanos>(kWaitForAnchors - situation.uptime, 0);
}

}  // namespace meshtime
