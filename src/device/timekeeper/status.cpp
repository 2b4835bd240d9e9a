#include "device/timekeeper/status.h"

#include <bit>

#include "device/timekeeper/allegiance.h"
#include "device/timekeeper/answers.h"

namespace meshtime {
namespace {

constexpr std::array<Nanos, 7> kForecastSeconds{1, 2, 5, 10, 20, 30, 60};

// The share of set bits, from the oldest one on.
double share_of(std::uint32_t bits) {
  return bits == 0 ? 0 : static_cast<double>(std::popcount(bits)) / static_cast<double>(std::bit_width(bits));
}

std::optional<Nanos> offset_of(const Watch& watch, const Neighbour& neighbour) {
  const auto& trend = neighbour.estimator.trend();
  if (!trend) return std::nullopt;
  const Nanos when = trend->solve(neighbour.claim().at);
  return watch.consensus.offset_of(
      watch.survey.view(),
      {.statement = &neighbour.beacon.statement, .leans = neighbour.leans(), .when = {when, when}});
}

std::optional<Nanos> half_width_of(const std::optional<Interval<MeshTime>>& interval) {
  return interval ? std::optional(interval->half_width()) : std::nullopt;
}

}  // namespace

Verdict verdict_on(const KeeperState& state, const Neighbour& neighbour, const Fix* fix, Counter now) {
  if (neighbour.flag) return *neighbour.flag;
  if (neighbour.vehicle) return Verdict::vehicle;
  if (now - neighbour.heard.counter >= state.pace.silence) return Verdict::silent;
  if (!neighbour.confirmed || !neighbour.link_width) return Verdict::unconfirmed;
  const auto is_it = [&](const Witness& witness) {
    return witness.statement.claim.device == neighbour.claim().device;
  };
  return fix != nullptr && std::any_of(fix->witnesses.begin(), fix->witnesses.end(), is_it) ? Verdict::vouches
                                                                                            : Verdict::agrees;
}

std::vector<NeighbourReport> report_neighbours(const KeeperState& state, Counter now) {
  const Watch* watch = state.surveyor.find(state.allegiance.group);
  std::vector<NeighbourReport> reports;
  reports.reserve(state.links.neighbourhood().all().size());
  for (const auto& each : state.links.neighbourhood().all()) {
    const Neighbour& neighbour = *each;
    const auto& trend = neighbour.estimator.trend();
    reports.push_back(
        {.device = neighbour.claim().device,
         .boot = neighbour.claim().boot,
         .verdict = verdict_on(state, neighbour, watch != nullptr ? watch->survey.fix() : nullptr, now),
         .silent_for = now - neighbour.heard.counter,
         .heard_share = share_of(neighbour.heard_bits),
         .echoed_share = share_of(neighbour.echoed_bits >> 1U),
         .link_half_width = neighbour.link_width ? std::optional(*neighbour.link_width / 2) : std::nullopt,
         .offset = watch != nullptr ? offset_of(*watch, neighbour) : std::nullopt,
         .drift_ppm = trend ? std::optional(trend->ppb / kPpm) : std::nullopt});
  }
  return reports;
}

KeeperReport make_report(const KeeperState& state, Counter now) {
  const Choice choice = choose(state, now);
  const auto voters = state.roster().voters();
  const auto tolerated = static_cast<std::size_t>(state.rules.tolerated_faults);
  KeeperReport report{.answer = answer_from(state, choice, now),
                      .rate_ppm = state.clock.rate_ppb() / kPpm,
                      .voter = std::find(voters.begin(), voters.end(), state.identity.device) != voters.end(),
                      .too_thin = state.links.neighbourhood().count_sound(now) <= 2 * tolerated,
                      .beacon_period = state.pace.period,
                      .neighbours = report_neighbours(state, now)};
  report.terms = terms_of(choice.grounds, report.answer);
  if (const Filing* newest = state.ledger.newest(state.allegiance.group)) {
    for (const Member& member : newest->certificate.charter.members) report.datum.push_back(member.device);
    report.support = std::max(newest->votes.size(), static_cast<std::size_t>(newest->certificate.support));
  }
  if (state.links.depth() != kUnknownDepth)
    report.depth = static_cast<double>(state.links.depth()) / kDepthPerHop;
  const auto& time = report.answer.time;
  if (!time) return report;

  if (const Filing* mine = state.ledger.newest_mine_wide();
      mine != nullptr && mine->certificate.until > *time) {
    report.certificate_left = mine->certificate.until - *time;
  }
  if (const auto course = group_course(state, state.allegiance.group, now.ns))
    report.slew_left = course->y - time->ns;
  for (const Nanos seconds : kForecastSeconds) {
    const Counter then = now + seconds * kSecond;
    const Answer answer = answer_from(state, choose(state, then), then);
    report.forecast.push_back(
        {seconds * kSecond, half_width_of(answer.interval), half_width_of(answer.group_interval)});
  }
  return report;
}

}  // namespace meshtime
