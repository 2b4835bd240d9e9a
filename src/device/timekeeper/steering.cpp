#include "device/timekeeper/steering.h"

#include "device/groups/lease/headroom.h"

namespace meshtime {
namespace {

constexpr Nanos kStray = kMillisecond;
constexpr Nanos kFirstWidth = 20 * kMillisecond;
constexpr Nanos kWorthSlewing = 200 * kMillisecond;
// After a blackout, a group on a feed may be about to replace one on calendars.
constexpr Nanos kWaitForLease = 90 * kSecond;
constexpr Nanos kFirstRateChecked = 300 * kSecond;
constexpr double kOnTheMeanPpb = 250;

// True time while an anchor is admitted, else the group's time, unless mesh time cannot be there.
std::optional<Trend> target_at(const Situation& situation, const MineWide& mine, Counter when) {
  const GroupView* view = situation.leading();
  std::optional<Trend> target;
  if (view != nullptr) target = course_of(view->datum(), view->rulers, when.ns);
  if (mine.anchored && situation.truth) target = situation.truth->course;
  const Nanos stray = kStray + mine.interval.width() + drift(when - situation.now, 1000 * kPpm);
  return target && mine.interval.widened(stray).contains({target->at(situation.now.ns)}) ? target
                                                                                         : std::nullopt;
}

// A lease's margin may be so wide that mesh time is known to be far from the group's, and takes hours to
// reach it.
std::optional<Trend> beside_leased_group(const Situation& situation, const MineWide& mine) {
  const GroupView* view = situation.leading();
  if (view == nullptr || !view->leased() || mine.time_line.contains(view->time())) return std::nullopt;
  return Trend{situation.now.ns, mine.time_line.middle().ns, view->natural_ppb};
}

// An error in the first setting can only be slewed away, so it is worth waiting about as long as that would
// take.
bool known_well_enough(const Situation& situation, const MineWide& mine, Nanos waited, Nanos bounded_for) {
  const GroupView* view = situation.leading();
  const auto bounds = view != nullptr ? view->footing.time(situation.now) : std::nullopt;
  if (!bounds || bounds->width() > kFirstWidth + drift(waited, 1000 * kPpm)) return false;
  // A time from calendars alone may be far from the mine's, and its group interval serves meanwhile.
  const bool kept = view->summary.settled();
  const bool near = mine.time_line.width() < kWorthSlewing;
  return view->leased() || (kept && near) || ((kept || near) && bounded_for > kWaitForLease);
}

}  // namespace

void Steering::restore(std::int64_t lead_s, const std::optional<Recall>& recall) {
  floor_.restore(lead_s);
  if (!recall) return;
  saved_prediction_ = recall->predicted_ppb;
  young_ = !recall->predicted_ppb && !recall->past_truth;
}

std::optional<Trend> Steering::steer(const Situation& situation, const std::optional<MineWide>& mine,
                                     const Forecasts& forecasts, const LeadCaps& caps,
                                     const FirstTime& first) {
  const Counter now = situation.now;
  const Counter meet_at = now + 2 * Pace(rules_).period;
  const auto target = mine ? target_at(situation, *mine, meet_at) : std::nullopt;
  clock_.allow(headroom_of(situation));
  if (mine && !bounded_since_) bounded_since_ = now;
  if (const auto time = clock_.at(now)) {
    const Trend coasting{now.ns, time->ns, natural_ppb_.value_or(0)};
    MeshTime aim{target.value_or(coasting).at(meet_at.ns)};
    // A guess outside what is proven would only stretch the interval.
    if (const auto ahead = mine_wide(*situation.grounds, meet_at, rules_.ratings))
      aim = std::clamp(aim, ahead->interval.earliest, ahead->interval.latest);
    clock_.steer(now, meet_at, forecasts.confine(aim, meet_at), forecasts.safe_rates(clock_, now));
    if (mine) floor_.review(*time - mine->time_line.earliest, caps, now);
  } else if (!clock_.is_set() && mine &&
             known_well_enough(situation, *mine, first.waited, now - bounded_since_.value_or(now))) {
    const auto course = target ? target : beside_leased_group(situation, *mine);
    if (!course) return target;
    const MeshTime start{course->at(now.ns)};
    Interval<MeshTime> line = mine->time_line;
    line.latest = std::max(line.earliest, line.latest - first.pause_allowed);
    if (start >= floor_.last_possible(line, first.waited, caps) && start > first.ceiling)
      clock_.set(now, start, course->ppb);
  }
  return target;
}

// The first rate is measured on young links, and the ensemble would keep its error. No mean lies beyond all
// of the oscillators, so a liar among them can only hide that.
std::optional<double> Steering::find_astray(const GroupView& view, const Situation& situation,
                                            bool was_astray) const {
  if (!guessed_at_ || situation.now - *guessed_at_ > kFirstRateChecked) return std::nullopt;
  const std::vector<double> rates = rates_in_reach(*situation.neighbourhood, situation.now);
  const auto [slowest, fastest] = std::ranges::minmax(rates);
  const double faster = local_rate_ppb(*situation.neighbourhood, situation.now) - view.natural_ppb;
  const bool beyond = view.natural_ppb < slowest || view.natural_ppb > fastest;
  const bool astray =
      rates.size() > 2 * situation.liars() && std::abs(faster) > kOnTheMeanPpb && (beyond || was_astray);
  return astray ? std::optional(faster) : std::nullopt;
}

void Steering::take_part(const Situation& situation, bool steady, Nanos elapsed) {
  const auto& view = situation.followed;
  const bool was_astray = std::exchange(astray_ppb_, std::nullopt).has_value();
  if (view && (young_ || view->summary.guessed()) && !clock_.is_set()) guessed_at_ = situation.now;
  if (situation.truth) guessed_at_.reset();
  if (!view || !view->live || !steady || view->rate_doubt_ppb > kKnownRatePpb ||
      !plausible_rate(view->natural_ppb, rules_.ratings))
    return;
  // A device that keeps mesh time does not take the rate of a group that has only guessed at it.
  if (view->summary.guessed() && clock_.is_set()) return;
  natural_ppb_ = view->natural_ppb;
  // Until the mine has a time, groups and their rates come and go.
  if (!view->summary.settled()) return;
  if (const auto saved = std::exchange(saved_prediction_, std::nullopt)) ensemble_.resume(*saved);
  astray_ppb_ = find_astray(*view, situation, was_astray);
  if (astray_ppb_) return ensemble_.enrol_afresh();
  std::array<double, kMaxNeighbours> regions{};
  std::size_t count = 0;
  for (const Peer& peer : situation.peers->all()) {
    const auto& regional = peer.position.regional_ppb;
    if (regional && !peer.flagged && !peer.vehicle && peer.followed == view->datum().group)
      regions[count++] = static_cast<double>(*regional);
  }
  ensemble_.update({.mesh_ppb = view->natural_ppb,
                    .map = view->datum().charter.map,
                    .turn_ppb = view->summary.turn_ppb,
                    .tracking = situation.truth.has_value(),
                    .regions_ppb = std::span(regions).first(count),
                    .liars = static_cast<std::size_t>(rules_.tolerated_faults)},
                   elapsed);
}

void Steering::on_clock_fault() {
  clock_.unset();
  ensemble_.enrol_afresh();
  natural_ppb_.reset();
  bounded_since_.reset();
  guessed_at_.reset();
  saved_prediction_.reset();
  young_ = false;
  astray_ppb_.reset();
}

}  // namespace meshtime
