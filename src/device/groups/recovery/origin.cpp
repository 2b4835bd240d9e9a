#include "device/groups/recovery/origin.h"

#include <cstdlib>

#include "common/base/sorting.h"
#include "device/groups/lease/margin.h"
#include "device/steering/averages.h"

namespace meshtime {
namespace {

constexpr Nanos kSurveyedDoubt = 2 * kMillisecond;
constexpr Nanos kOpinionDoubt = 10 * kMillisecond;
constexpr Nanos kWaitForRate = 20 * kSecond;
constexpr std::int64_t kCoastingPpb = 10 * kPpm;  // What a crystal's rate may well move by, while it is off.
constexpr double kRatesAgreePpb = 2'000;

Origin from_group(const GroupView& view, const Situation& situation, const Memory& memory) {
  const Ratings& ratings = situation.rules().ratings;
  const Nanos lost = drift(situation.orphan_for.value_or(0), 2 * ratings.offset_ppb);
  Origin origin{.course = view.course,
                .pedigree = view.summary.pedigree,
                .doubt = kSurveyedDoubt + 4 * view.half_width + lost,
                .surveyed = true,
                .inherited = true,
                .on_truth = view.summary.on_truth && situation.truth};
  // Each guess has its own rate, so that of the last group says nothing of it.
  const bool rough = situation.followed_for < kSegment || view.rate_doubt_ppb > kKnownRatePpb;
  const bool unmeasured = (rough && !view.summary.guessed()) || !plausible_rate(view.natural_ppb, ratings);
  origin.course.ppb = unmeasured ? memory.natural_ppb.value_or(view.natural_ppb) : view.natural_ppb;
  if (!plausible_rate(origin.course.ppb, ratings))
    origin.course.ppb = local_rate_ppb(*situation.neighbourhood, situation.now);
  if (const auto& truth = situation.truth; truth && origin.on_truth) origin.course.ppb = truth->course.ppb;
  return origin;
}

std::optional<Origin> from_feed(const Situation& situation, const std::optional<Recall>& recall) {
  const auto& truth = situation.truth;
  if (!truth || situation.ceiling > MeshTime{truth->course.at(situation.now.ns) + kWorthWaiting} ||
      (truth->rate_doubt_ppb > kKnownRatePpb && situation.uptime < kWaitForRate) ||
      (recall && !recall->past_truth))
    return std::nullopt;
  Origin origin{truth->course, recall ? Pedigree::disk_and_feed : Pedigree::feed,
                kSurveyedDoubt + 4 * truth->half_width};
  const Nanos past_truth = recall ? recall->past_truth.value_or(0) : 0;
  origin.surveyed = origin.on_truth = std::abs(past_truth) < origin.doubt;
  if (!origin.on_truth) origin.course.y += past_truth;
  return origin;
}

// The best that this device knows by itself. A calendar that reads before the era's date is not believed.
Origin from_own_means(const Situation& situation, const Memory& memory) {
  const auto& recall = memory.recall;
  // What it has seen since it started was carried by its counter, which is far finer than a calendar.
  const bool seen = recall && recall->at > memory.started + situation.rules().calendar_tick + kSecond;
  if (const auto course = recall && !seen ? recall->fine_course(memory.started) : std::nullopt)
    return {*course, Pedigree::fine_disk};
  if (const auto fed = seen ? std::nullopt : from_feed(situation, recall)) return *fed;
  if (recall && recall->at)
    return {{recall->at->ns, recall->guess.ns, static_cast<double>(recall->ppb)},
            seen ? Pedigree::kept : Pedigree::disk};
  const Nanos now = situation.now.ns;
  if (recall && recall->past_truth && memory.truth)
    return {{now, memory.truth->middle().ns + *recall->past_truth, static_cast<double>(recall->ppb)},
            Pedigree::disk};
  const Nanos date = situation.roster->era().date.ns;
  const Nanos calendar = memory.calendar_zero ? memory.calendar_zero->ns + now : -kMaxTime;
  const bool believed = calendar >= std::max(date - kWorthWaiting, situation.roster->sealed().ns);
  Nanos time = believed ? calendar : date + (situation.now - memory.started);
  // A leap could never be taken back, so a calendar that may only be behind the disk's own doubt is waited
  // for.
  const Nanos patience = kWorthWaiting + std::max(believed ? kRecallGap : 0, memory.ceiling_doubt);
  if (situation.ceiling && time < situation.ceiling->ns - patience) time = situation.ceiling->ns;
  return {{now, time}, believed ? Pedigree::calendar : Pedigree::roster_date};
}

// Its own and its neighbours', now, in order of time.
std::vector<Origin> opinions_in_reach(const Origin& own, const Situation& situation) {
  const Counter now = situation.now;
  std::vector<Origin> opinions{{{now.ns, own.course.at(now.ns), own.course.ppb}, own.pedigree}};
  for (const Peer& peer : situation.peers->all()) {
    const Neighbour* neighbour = situation.neighbourhood->find(peer.member.device);
    const auto& opinion = peer.position.opinion;
    if (!opinion || neighbour == nullptr || neighbour->member() != peer.member || peer.flagged ||
        !situation.neighbourhood->live(*neighbour, now))
      continue;
    const auto& counter = neighbour->estimator.trend();
    if (!counter) continue;
    const Nanos time = std::clamp(counter->at(now.ns), -kMaxCounter, kMaxCounter) + opinion->ahead;
    opinions.push_back({{now.ns, std::clamp<Nanos>(time, 0, kMaxTime),
                         chain(static_cast<double>(opinion->ppb), counter->ppb)},
                        opinion->pedigree});
  }
  stable_sort_all(opinions, {}, [](const Origin& each) { return each.course.y; });
  return opinions;
}

// The middle of the opinions with at least this pedigree, if a liar cannot have chosen it. Its doubt is how
// far they differ, leaving out a liar's and, where there are enough, one from a wrong calendar.
std::optional<Origin> middle_of(std::vector<Origin> opinions, Pedigree pedigree, const Origin& own,
                                const Situation& situation) {
  const std::size_t liars = situation.liars();
  std::erase_if(opinions, [&](const Origin& each) { return each.pedigree < pedigree; });
  const std::size_t count = opinions.size();
  if (count <= liars) return std::nullopt;
  const std::size_t trimmed = count > 6 * liars ? 2 * liars : count > 2 * liars ? liars : 0;
  Nanos spread = opinions[count - 1 - trimmed].course.y - opinions[trimmed].course.y;
  // Both may be on one side. Five opinions still outvote them.
  for (std::size_t first = 0; count > 4 * liars && first <= 2 * liars; ++first)
    spread = std::min(spread, opinions[first + count - 1 - 2 * liars].course.y - opinions[first].course.y);
  // Two that differ can still found a pair, on a time that claims no pedigree.
  if (trimmed < liars && spread > kOpinionDoubt && pedigree != Pedigree::roster_date) return std::nullopt;
  Origin middle{opinions[count / 2].course, pedigree, kOpinionDoubt + spread};
  // Two against two cannot be outvoted. A new era cures too early a start, and nothing cures a late one.
  if (liars > 0 && count == 4 * liars && pedigree <= Pedigree::calendar && spread > kCalendarsDiffer) {
    middle.course = opinions[count / 2 - 1].course;
    middle.doubt = kOpinionDoubt + std::min(middle.course.y - opinions[0].course.y, kCalendarsDiffer);
  }
  sort_all(opinions, {}, [](const Origin& each) { return each.course.ppb; });
  middle.course.ppb = opinions[count / 2].course.ppb;
  if (trimmed >= liars || pedigree <= Pedigree::calendar) return middle;
  // Either of two rates may be a liar's. Its own is the third, if it has one, and otherwise they must agree.
  const double lowest = opinions.front().course.ppb;
  const double highest = opinions.back().course.ppb;
  if (own.pedigree <= Pedigree::calendar && highest - lowest > kRatesAgreePpb) return std::nullopt;
  middle.course.ppb = std::clamp(own.course.ppb, lowest, highest);
  return middle;
}

}  // namespace

std::optional<Trend> Recall::fine_course(Counter now) const {
  if (!at || bounds.half_width() + drift(now - *at, kCoastingPpb) > kOpinionDoubt) return std::nullopt;
  return Trend{at->ns, guess.ns, static_cast<double>(ppb)};
}

bool plausible_rate(double ppb, const Ratings& ratings) {
  return std::abs(ppb) <= static_cast<double>(2 * ratings.offset_ppb + 10 * kPpm);
}

std::vector<double> rates_in_reach(const Neighbourhood& neighbourhood, Counter now) {
  std::vector<double> rates{0};
  for (const auto& neighbour : neighbourhood.all()) {
    const auto& trend = neighbour->estimator.trend();
    if (trend && neighbourhood.sound(*neighbour, now)) rates.push_back(trend->ppb);
  }
  return rates;
}

double local_rate_ppb(const Neighbourhood& neighbourhood, Counter now) {
  std::vector<double> rates = rates_in_reach(neighbourhood, now);
  return trimmed_mean(rates, rates.size() > 2 ? 1 : 0);
}

void choose_origin(Situation& situation, const Memory& memory) {
  const auto& view = situation.followed;
  Origin own = from_own_means(situation, memory);
  // A time to which voters may be pledged can only be slewed.
  // A pair may have started on one device's word, which must not come back as the opinion of two.
  const bool stopgap = view && view->summary.guessed() && view->datum().size() <= 2 * situation.liars();
  const bool refused = view && view->summary.refused();
  if (view && !refused && (view->summary.asks || (!stopgap && view->summary.pedigree >= own.pedigree)))
    own = from_group(*view, situation, memory);
  const Nanos now = situation.now.ns;
  if (situation.adrift() || !own.inherited) {
    situation.opinion = {own.pedigree, own.course.at(now) - now,
                         std::clamp<std::int64_t>(std::llround(own.course.ppb), -kMaxRatePpb, kMaxRatePpb)};
  }
  if (view && !situation.adrift()) {
    situation.origin = from_group(*view, situation, memory);
    if (!refused && (view->summary.asks || view->summary.pedigree == Pedigree::kept)) return;
  }
  const std::vector<Origin> opinions = opinions_in_reach(own, situation);
  int least = situation.origin ? static_cast<int>(situation.origin->pedigree) + 1 : 0;
  // Whatever a group claims, any memory of another time is better than one that the voters refuse.
  if (refused) least = std::min(least, static_cast<int>(Pedigree::disk));
  for (int pedigree = static_cast<int>(Pedigree::kept); pedigree >= least; --pedigree) {
    auto middle = middle_of(opinions, static_cast<Pedigree>(pedigree), own, situation);
    // True time reaches everybody, so it is not taken at second hand.
    if (!middle || (own.pedigree < middle->pedigree &&
                    (middle->pedigree == Pedigree::feed || middle->pedigree == Pedigree::disk_and_feed)))
      continue;
    if (refused && situation.origin && middle->pedigree <= situation.origin->pedigree &&
        std::abs(middle->course.y - view->course.y) <= middle->doubt)
      return;
    // Opinions are rough, so what it knows itself is used as far as they bear it out.
    if (own.pedigree >= middle->pedigree) middle->course.ppb = own.course.ppb;
    const bool borne_out = own.surveyed && own.pedigree >= middle->pedigree &&
                           std::abs(own.course.at(now) - middle->course.y) <= own.doubt;
    situation.origin = borne_out ? own : *middle;
    return;
  }
}

}  // namespace meshtime
