#include "device/bounds/survey.h"

#include <limits>

#include "common/base/extremes.h"
#include "device/bounds/footing.h"

namespace meshtime {
namespace {

constexpr std::int64_t kNoOrigin = std::numeric_limits<std::int64_t>::min() / 2;
constexpr std::size_t kMaxSources = 64;

// The newest origin that one liar cannot have made up.
class NewestOrigin {
 public:
  void add(std::int64_t origin, bool direct) {
    if (direct) direct_ = origin;
    newest_.add(origin);
  }
  [[nodiscard]] std::int64_t value(std::size_t needed) const {
    return std::max(direct_, newest_.without(needed - 1));
  }

 private:
  Highest<std::int64_t> newest_{kNoOrigin};
  std::int64_t direct_ = kNoOrigin;
};

Nanos gap_between(Interval<Nanos> a, Interval<Nanos> b) {
  return std::max<Nanos>({0, a.earliest - b.latest, b.earliest - a.latest});
}

}  // namespace

struct Survey::Work {
  Fix fix;
  RulerBounds carried;  ///< The kept fix, at the new instant.
  std::optional<Pulse> pulse;
  Origins origins{};
  bool contradicted = false;
  std::array<unsigned, kMaxSources> counts_for{};
  std::array<std::uint8_t, kMaxSources> misses{};
  std::array<Nanos, kMaxSources> missed_by{};
};

Survey::Survey(Viewpoint view, Nanos stale_after)
    : view_(std::move(view)), stale_origins_(stale_after >> kOriginShift) {
  origins_.fill(kNoOrigin);
  heard_.fill(Counter{-kMaxCounter});
}

void Survey::inherit(const Survey& other) {
  for (std::size_t r = 0; view_.charter && r < view_.rulers(); ++r) {
    for (std::size_t theirs = 0; theirs < other.view_.rulers(); ++theirs) {
      if (other.view_.is_ruler(theirs, view_.charter->members[r])) baselines_[r] = other.baselines_[theirs];
    }
  }
}

std::size_t Survey::rulers_needed() const {
  return view_.rulers() - members_trimmed(view_.rulers(), view_.rules.tolerated_faults);
}

void Survey::survey_ruler(std::size_t ruler, std::span<Source> sources, Work& work, Counter now) {
  Fix& fix = work.fix;
  const Freedom freedom = view_.freedom();
  const auto& carried = work.carried[ruler];
  const std::optional<Sample> baseline =
      baselines_[ruler].best(fix.at, carried ? carried->width() : 0, freedom);

  // The pulse, if any, takes the place after the sources.
  struct Heard {
    Reckoning reckoning;
    std::int64_t origin;
    std::size_t source;
  };
  std::vector<Heard> heard;
  heard.reserve(sources.size() + 1);
  NewestOrigin newest;
  for (std::size_t s = 0; s < sources.size(); ++s) {
    const Claim& claim = *sources[s].claim;
    const auto said = claimed(view_, claim, ruler);
    if (!said) continue;
    const bool direct = view_.is_ruler(ruler, {claim.device, claim.boot});
    heard.push_back(
        {{carry(said->bounds, sources[s].when, baseline, fix.at, freedom), direct}, said->origin, s});
    if (sources[s].trusted) newest.add(said->origin, direct);
  }
  if (work.pulse) {
    const std::int64_t origin = work.pulse->time.earliest >> kOriginShift;
    heard.push_back({{carry(*work.pulse, baseline, fix.at, view_)}, origin, sources.size()});
    newest.add(origin, false);
  }
  const std::int64_t origin = newest.value(view_.vouches_needed());

  const auto unused = std::partition(heard.begin(), heard.end(), [&](const Heard& each) {
    return (each.source == sources.size() || sources[each.source].trusted) &&
           each.origin >= origin - stale_origins_;
  });
  std::vector<Reckoning> used;
  used.reserve(heard.size());
  std::for_each(heard.begin(), unused, [&](const Heard& each) { used.push_back(each.reckoning); });
  const auto lower = second_best(Side::lower, used, view_.vouches_needed());
  const auto upper = second_best(Side::upper, used, view_.vouches_needed());
  if (!lower || !upper) return;

  const Interval<Nanos> bounds{lower->value, upper->value};
  if (!RulerClaim::fits(bounds) || (carried && !carried->overlaps(bounds))) {
    // The ruler itself is faulty, so what was learnt of its rate is worthless.
    baselines_[ruler].clear();
    work.contradicted = true;
    jumped_ += RulerClaim::fits(bounds) ? 1U : 0U;
    return;
  }
  fix.bounds[ruler] = bounds;
  fix.baselines[ruler] = baseline;
  work.origins[ruler] = origin;
  if (origin > origins_[ruler]) heard_[ruler] = now;
  origins_[ruler] = std::max(origins_[ruler], origin);
  for (const std::size_t each :
       {lower->sources[0], lower->sources[1], upper->sources[0], upper->sources[1]}) {
    work.counts_for[heard[each].source] |= 1U << ruler;
  }
  for (const Heard& each : heard) {
    const Nanos gap = gap_between(each.reckoning.bounds, bounds);
    if (gap == 0) continue;
    ++work.misses[each.source];
    work.missed_by[each.source] = gap;
  }
}

// Fresh news wins over a kept fix, unless that is still tighter and its own news is recent.
bool Survey::improves(const Work& work) const {
  std::size_t bounded = 0;
  bool lost = false;
  bool stale = false;
  bool news = false;
  double gain = 0;
  double kept_width = 0;
  for (std::size_t r = 0; r < view_.rulers(); ++r) {
    const auto& fresh = work.fix.bounds[r];
    const auto& kept = work.carried[r];
    bounded += fresh ? 1U : 0U;
    lost = lost || (kept && !fresh);
    if (!fresh || view_.is_ruler(r, view_.self)) continue;
    news = news || work.origins[r] > fix_origins_[r];
    stale = stale || !kept || work.origins[r] - fix_origins_[r] > stale_origins_;
    if (!kept) continue;
    gain += static_cast<double>(kept->width() - fresh->width());
    kept_width += static_cast<double>(kept->width());
  }
  if (bounded < rulers_needed()) return false;
  if (!fix_ || stale || work.contradicted || kept_width == 0) return true;
  return !lost && gain >= (news ? 0 : kept_width / 8);
}

bool Survey::update(std::span<Source> sources, const std::optional<Pulse>& pulse, Nanos at, Counter now) {
  sources = sources.first(std::min(sources.size(), kMaxSources - 1));
  jumped_ = 0;
  Work work{.fix = {.at = at}, .carried = fix_ ? fix_->exactly_at(at) : RulerBounds{}, .pulse = pulse};
  for (std::size_t r = 0; r < view_.rulers(); ++r) {
    if (view_.is_ruler(r, view_.self)) {
      work.fix.bounds[r] = {at, at};
      origins_[r] = work.origins[r] = at >> kOriginShift;
      heard_[r] = now;
    } else {
      survey_ruler(r, sources, work, now);
    }
  }
  // Sound devices may disagree about one ruler, if that member lies. They cannot disagree about two.
  for (std::size_t s = 0; s < sources.size(); ++s) {
    if (view_.rules.tolerated_faults == 0 || work.misses[s] < (view_.charter ? 2 : 1)) continue;
    sources[s].impossible_by = work.missed_by[s];
    sources[s].impossible_truth = !view_.charter;
  }

  if (!improves(work)) {
    // A kept fix that fresh claims contradict cannot be trusted either.
    if (work.contradicted) fix_.reset();
    return false;
  }
  for (std::size_t s = 0; s < sources.size(); ++s) {
    if (work.counts_for[s] == 0) continue;
    work.fix.witnesses.push_back({*sources[s].claim, sources[s].crossing, work.counts_for[s]});
  }
  if (work.counts_for[sources.size()] != 0) work.fix.pulse = pulse;
  for (std::size_t r = 0; r < view_.rulers(); ++r) {
    if (const auto& bounds = work.fix.bounds[r]) baselines_[r].add({at, *bounds});
  }
  work.fix.view = view_;
  fix_ = std::move(work.fix);
  fix_origins_ = work.origins;
  return true;
}

RulerClaims Survey::claims(Nanos at) const {
  RulerClaims claims;
  const RulerBounds bounds = fix_ ? fix_->exactly_at(at) : RulerBounds{};
  for (std::size_t r = 0; r < view_.rulers(); ++r) {
    const auto& ruler = bounds[r];
    if (ruler && RulerClaim::fits(*ruler)) claims[r] = RulerClaim{*ruler, origins_[r]};
  }
  return claims;
}

Nanos Survey::silence(Counter now) const {
  std::array<Counter, kMaxMembers> heard = heard_;
  std::sort(heard.begin(), heard.end(), std::greater<>());
  return now - heard[rulers_needed() - 1];
}

}  // namespace meshtime
