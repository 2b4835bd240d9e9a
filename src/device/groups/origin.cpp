#include "device/groups/origin.h"

#include <cstdlib>

#include "device/steering/averages.h"

namespace meshtime {
namespace {

constexpr Nanos kSurveyedDoubt = 2 * kMillisecond;
constexpr Nanos kRecalledDoubt = 10 * kMillisecond;
constexpr Nanos kWaitForRate = 20 * kSecond;
constexpr Nanos kCalendarDoubt = 3'600 * kSecond;

Origin from_group(const GroupView& view, const Situation& situation, const Memory& memory) {
  const Ratings& ratings = situation.rules().ratings;
  Origin origin{
      view.course, view.summary.pedigree,
      kSurveyedDoubt + 4 * view.half_width + drift(situation.orphan_for.value_or(0), 2 * ratings.offset_ppb),
      true};
  const bool unmeasured = memory.young || !plausible_rate(view.natural_ppb, ratings);
  origin.course.ppb = unmeasured ? memory.natural_ppb.value_or(view.natural_ppb) : view.natural_ppb;
  if (!plausible_rate(origin.course.ppb, ratings))
    origin.course.ppb = local_rate_ppb(*situation.neighbourhood, situation.now);
  if (origin.pedigree == Pedigree::true_time && !situation.truth) origin.pedigree = Pedigree::kept;
  if (const auto& truth = situation.truth; truth && origin.pedigree == Pedigree::true_time) {
    origin.course.ppb = truth->course.ppb;
    if (!view.summary.asks && !view.leased()) origin.course = truth->course;
  }
  return origin;
}

std::optional<Origin> from_feed(const Situation& situation, const Memory& memory) {
  const auto& truth = situation.truth;
  if (!truth ||
      (situation.ceiling && truth->course.at(situation.now.ns) < situation.ceiling->ns - kWorthWaiting))
    return std::nullopt;
  if (truth->rate_doubt_ppb > kKnownRatePpb && situation.uptime < kWaitForRate) return std::nullopt;
  Origin origin{truth->course, Pedigree::true_time, kSurveyedDoubt + 4 * truth->half_width};
  const auto& recall = memory.recall;
  if (!recall || (recall->past_truth && std::abs(*recall->past_truth) < origin.doubt)) return origin;
  if (!recall->past_truth) return std::nullopt;
  origin.course.y += *recall->past_truth;
  return Origin{origin.course, Pedigree::recalled,
                origin.doubt + kRecalledDoubt + std::abs(*recall->past_truth)};
}

std::optional<Origin> from_disk(const Situation& situation, const Memory& memory) {
  const auto& recall = memory.recall;
  if (!recall || !recall->at) return std::nullopt;
  const MineRules& rules = situation.rules();
  return Origin{{recall->at->ns, recall->guess.ns, static_cast<double>(recall->ppb)},
                Pedigree::recalled,
                kRecalledDoubt + 2 * rules.calendar_tick +
                    drift(situation.now - *recall->at, 2 * rules.ratings.offset_ppb)};
}

// A calendar that reads earlier than the era's date is not believed.
Origin from_calendar(const Situation& situation, const Memory& memory) {
  const Nanos now = situation.now.ns;
  const Nanos date = situation.roster->era().date.ns;
  const bool believed = memory.calendar_zero && memory.calendar_zero->ns + now >= date - kWorthWaiting &&
                        memory.calendar_zero->ns + now >= situation.roster->sealed().ns;
  Nanos time = believed ? memory.calendar_zero->ns + now : date + (situation.now - memory.started);
  if (situation.ceiling && time < situation.ceiling->ns - kWorthWaiting) time = situation.ceiling->ns;
  return {{now, time, situation.orphan_for ? local_rate_ppb(*situation.neighbourhood, situation.now) : 0},
          believed ? Pedigree::calendar : Pedigree::roster_date,
          kCalendarDoubt};
}

}  // namespace

bool plausible_rate(double ppb, const Ratings& ratings) {
  return std::abs(ppb) <= static_cast<double>(2 * ratings.offset_ppb + 10 * kPpm);
}

double local_rate_ppb(const Neighbourhood& neighbourhood, Counter now) {
  std::vector<double> rates{0};
  for (const auto& neighbour : neighbourhood.all()) {
    const auto& trend = neighbour->estimator.trend();
    if (trend && neighbourhood.sound(*neighbour, now)) rates.push_back(trend->ppb);
  }
  return trimmed_mean(rates, rates.size() > 2 ? 1 : 0);
}

Origin choose_origin(const Situation& situation, const Memory& memory) {
  const auto& view = situation.followed;
  // A time that has had a lease can only be slewed, and one calendar is no better than another.
  if (view && (view->summary.pedigree >= Pedigree::kept || view->summary.asks))
    return from_group(*view, situation, memory);
  std::optional<Origin> best = from_feed(situation, memory);
  if (!best) best = from_disk(situation, memory);
  if (!best) best = from_calendar(situation, memory);
  if (view && (view->summary.pedigree >= best->pedigree || best->pedigree <= Pedigree::calendar))
    return from_group(*view, situation, memory);
  return *best;
}

}  // namespace meshtime
