#include "device/steering/consensus.h"

#include "common/base/extremes.h"
#include "device/bounds/windows.h"
#include "device/steering/averages.h"

namespace meshtime {
namespace {

// The weight of the neighbours' mean. The rest goes to the survey's midpoint, which is the long-range path.
constexpr double kNeighbourWeight = 0.9;
constexpr Nanos kWidestLink = 3;
constexpr double kSteadyDoubtPpb = 250;
constexpr std::size_t kMaxAveraged = 32;

// Up to one value for each ruler.
template <class T>
class PerRuler {
 public:
  void add(T value) { values_[count_++] = value; }
  std::optional<T> middle() {
    return count_ == 0 ? std::nullopt : std::optional(median(std::span(values_).first(count_)));
  }

 private:
  std::array<T, kMaxMembers> values_{};
  std::size_t count_ = 0;
};

// A member that has long been silent has no say while enough others speak.
bool is_current(const Datum& datum, const Line& line) {
  const auto far_ahead = [&](const auto& other) { return other && other->knee - line.knee > kSegment; };
  return std::count_if(datum.lines.begin(), datum.lines.end(), far_ahead) < 2;
}

}  // namespace

void Consensus::observe(const Fix& fix) {
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    const auto& bounds = fix.bounds[r];
    if (!bounds) continue;
    // Half-way between its two measurements, neither edge has been carried further than the other.
    const Nanos middle = Interval<Nanos>{fix.measured[r], bounds->earliest}.middle();
    estimators_[r].observe(
        fix.at - fix.ahead / 2,
        fix.ahead == 0 ? *bounds : Interval<Nanos>{middle, middle}.widened(bounds->half_width()));
  }
}

std::optional<Nanos> Consensus::offset_of(const Viewpoint& view, const Source& source) const {
  const Nanos lean = view.charter ? source.leans.datum : source.leans.truth;
  const Claim& claim = *source.claim;
  if (view.charter && (!claim.followed || claim.followed->group != view.subject)) return std::nullopt;
  PerRuler<Nanos> offsets;
  for (std::size_t r = 0; r < view.rulers(); ++r) {
    const RulerClaim* said = claim.find(view.subject, r);
    const auto& trend = estimators_[r].trend();
    if (said == nullptr || !trend) continue;
    const Nanos ahead = said->bounds.middle() - trend->at(source.when.middle());
    offsets.add(std::clamp(ahead, -kSecond, kSecond) + lean - correction_);
  }
  return offsets.middle();
}

void Consensus::average(const Viewpoint& view, std::span<const Source> sources) {
  const auto usable = [](const Source& source) { return source.trusted && source.fresh; };
  Lowest<Nanos> narrowest(kMaxCounter);
  for (const Source& source : sources) {
    if (usable(source)) narrowest.add(source.when.width());
  }
  // A link much wider than a good one hides a delay in one direction, which would shift its middle.
  const auto trim = static_cast<std::size_t>(view.rules.tolerated_faults);
  good_link_ = std::min(narrowest.without(trim), good_link_ + good_link_ / 16 + 1);

  std::array<double, kMaxAveraged> offsets{};
  std::size_t count = 0;
  for (const Source& source : sources) {
    if (!usable(source) || source.when.width() > kWidestLink * good_link_ || count == kMaxAveraged) continue;
    if (const auto offset = offset_of(view, source)) offsets[count++] = static_cast<double>(*offset);
  }
  const double around = count > 2 * trim ? trimmed_mean(std::span(offsets).first(count), trim) : 0;
  correction_ = std::llround(kNeighbourWeight * (static_cast<double>(correction_) + around));
}

RulerTrends Consensus::trends() const {
  RulerTrends trends;
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    if (const auto& trend = estimators_[r].trend())
      trends[r] = Trend{trend->x, trend->y + correction_, trend->ppb};
  }
  return trends;
}

Nanos Consensus::lean(const RulerClaims& claims, Nanos at) const {
  PerRuler<Nanos> leans;
  for (std::size_t r = 0; r < kMaxMembers; ++r) {
    const auto& trend = estimators_[r].trend();
    const auto& claim = claims[r];
    if (!trend || !claim) continue;
    const Nanos guess = std::clamp(trend->at(at) + correction_, claim->bounds.earliest, claim->bounds.latest);
    leans.add(guess - claim->bounds.middle());
  }
  return leans.middle().value_or(0);
}

double Consensus::rate_doubt_ppb() const {
  PerRuler<double> doubts;
  for (const Estimator& estimator : estimators_) {
    if (estimator.trend()) doubts.add(estimator.rate_doubt_ppb());
  }
  return doubts.middle().value_or(kMaxRatePpb);
}

bool Consensus::steady() const { return rate_doubt_ppb() < kSteadyDoubtPpb; }

Trend course_of(const Line& line, const Trend& ruler, Nanos x) {
  const Nanos counter = std::clamp(ruler.at(x), -kMaxCounter, kMaxCounter);
  Trend piece{line.counter, line.knee.ns,
              static_cast<double>(counter < line.counter && line.before > 0 ? line.slope_before_ppb
                                                                            : line.slope_ppb)};
  if (piece.at(counter) > line.until().ns)
    piece = {piece.solve(line.until().ns), line.until().ns, static_cast<double>(line.natural_ppb())};
  return {x, piece.at(counter), chain(piece.ppb, ruler.ppb)};
}

std::optional<Trend> course_of(const Datum& datum, const RulerTrends& rulers, Nanos x) {
  PerRuler<Nanos> times;
  PerRuler<double> rates;
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    const auto& line = datum.lines[m];
    const auto& ruler = rulers[m];
    if (!line || !ruler || !is_current(datum, *line)) continue;
    const Trend course = course_of(*line, *ruler, x);
    times.add(course.y);
    rates.add(course.ppb);
  }
  const auto time = times.middle();
  return time ? std::optional(Trend{x, *time, rates.middle().value_or(0)}) : std::nullopt;
}

std::optional<double> natural_ppb(const Datum& datum, const RulerTrends& rulers,
                                  std::optional<std::int64_t> turn_ppb) {
  PerRuler<double> rates;
  for (std::size_t m = 0; m < kMaxMembers; ++m) {
    const auto& line = datum.lines[m];
    const auto& ruler = rulers[m];
    if (!line || !ruler || !is_current(datum, *line)) continue;
    const std::int64_t turned = line->natural_ppb() + turn_ppb.value_or(line->turn_ppb) - line->turn_ppb;
    rates.add(chain(static_cast<double>(turned), ruler->ppb));
  }
  return rates.middle();
}

}  // namespace meshtime
