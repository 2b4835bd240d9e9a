#include "device/mac/rhythm.h"

#include <cstdlib>
#include <utility>

namespace meshtime {
namespace {

constexpr std::int64_t kRoundsBetweenMarks = 16;
constexpr std::int64_t kMostPpb = 400 * kPpm;
constexpr double kBearablePpb = 60 * kPpm;  // Listening allows for that much anyway.
constexpr std::int64_t kMostSkewPpb = 1'200 * kPpm;

}  // namespace

Nanos next_phase(const Trend& clock, Nanos phase, Nanos step, Nanos from) {
  const Nanos time = clock.at(from);
  return std::max(from, clock.solve(time + remainder_of(phase - time, step)));
}

// A device that loses its sources just after it joins a group can coast at a wild rate. It would then miss
// the very beacons that could correct it.
void Rhythm::note_skew(const Sighting& sighting, const Trend& own, const Pace& pace) {
  const Nanos span = sighting.at - skew_from_.at;
  if (!sighting.exact || (skew_from_.exact && span < pace.period / 2)) return;
  const Sighting from = std::exchange(skew_from_, sighting);
  if (!from.exact) return;
  const Nanos gained =
      centred(sighting.round - Trend{from.at.ns, from.round, own.ppb}.at(sighting.at.ns), pace.period);
  const double before =
      std::exchange(skew_ppb_, 1e9 * static_cast<double>(gained) / static_cast<double>(span));
  skewed_ = std::abs(skew_ppb_) < static_cast<double>(wild() ? kWildPpb : kMostSkewPpb) &&
            std::abs(skew_ppb_) > kBearablePpb && std::abs(before) > kBearablePpb &&
            std::abs(skew_ppb_ - before) < kBearablePpb;
}

void Rhythm::note_wildness(const Sighting& sighting, Nanos tolerance, const Pace& pace,
                           const Hopping& hopping) {
  const Nanos span = sighting.at - marks_[0].at;
  const Nanos beyond =
      std::abs(centred(sighting.uptime - marks_[0].uptime - span, hopping.cycle())) - drift(span, kMostPpb);
  const bool exact = sighting.exact && marks_[0].exact;
  // A frame that has waited for the air can be late by any amount.
  if (exact && beyond > tolerance) wild_ = true;
  if (exact ? beyond <= 0 && span > pace.period
            : span > kRoundsBetweenMarks / 2 * pace.period && !sighting.exact)
    wild_ = false;
}

void Rhythm::observe(const Sighting& sighting, const Trend& own, const Pace& pace, const Hopping& hopping) {
  note_skew(sighting, own, pace);
  const auto waited_more = [&](const Sighting& one, const Sighting& other) {
    return centred(Trend{other.at.ns, other.uptime, uptime_ppb_}.at(one.at.ns) - one.uptime, hopping.cycle());
  };
  const Nanos tolerance = sighting.exact && exact() ? pace.slot / 4 : 2 * pace.lateness + pace.slot;
  const bool restarted = !known_ || std::abs(waited_more(sighting, best_)) >
                                        tolerance + drift(sighting.at - best_.at, wild_ ? kWildPpb : 0);
  if (known_) note_wildness(sighting, tolerance, pace, hopping);
  if (restarted || sighting.exact) seen_.fill(sighting);
  std::shift_right(seen_.begin(), seen_.end(), 1);
  seen_[0] = sighting;
  Nanos waited = 0;
  for (const Sighting& each : seen_) waited = std::max(waited, waited_more(sighting, each));
  const bool was_exact = best_.exact;
  best_ = sighting;
  best_.at = sighting.at - waited;

  if (restarted) uptime_ppb_ = 0;
  if (restarted || (sighting.exact && !was_exact)) marks_.fill(best_);
  if (best_.at - marks_[1].at > kRoundsBetweenMarks * pace.period) marks_ = {marks_[1], best_};
  const Nanos span = best_.at - marks_[0].at;
  if (span > (sighting.exact ? 1 : kRoundsBetweenMarks / 2) * pace.period) {
    const Nanos gained = centred(best_.uptime - marks_[0].uptime - span, hopping.cycle());
    const auto most = static_cast<double>(wild() && sighting.exact ? kWildPpb : kMostPpb);
    uptime_ppb_ = std::clamp(1e9 * static_cast<double>(gained) / static_cast<double>(span), -most, most);
  }
  known_ = true;
}

Nanos Rhythm::distance(const Rhythm& other, const Trend& own, const Pace& pace,
                       const Hopping& hopping) const {
  const Nanos x = best_.at.ns;
  const Nanos turns = best_.round - other.rounds(own).at(x) - (slot() - other.slot()) * pace.slot;
  return std::max(std::abs(centred(turns, pace.period)),
                  std::abs(centred(best_.uptime - other.uptime().at(x), hopping.cycle())));
}

}  // namespace meshtime
