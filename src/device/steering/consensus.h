// A device's best guess of a subject's rulers: a trimmed mean of its neighbours' guesses, tied to the survey.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "device/bounds/survey.h"
#include "device/steering/estimator.h"

namespace meshtime {

using RulerTrends = std::array<std::optional<Trend>, kMaxMembers>;

class Consensus {
 public:
  /// Call once for each new fix that brings news.
  void observe(const Fix& fix);
  /// One round of averaging.
  void average(const Viewpoint& view, std::span<const Source> sources);

  /// Each ruler against this device's counter.
  [[nodiscard]] RulerTrends trends() const;
  /// The guess less the middle of these claims, for neighbours to average.
  [[nodiscard]] Nanos lean(const RulerClaims& claims, Nanos at) const;
  /// How far a source's guess is ahead of this device's.
  [[nodiscard]] std::optional<Nanos> offset_of(const Viewpoint& view, const Source& source) const;
  /// How far off the rates of most rulers may be.
  [[nodiscard]] double rate_doubt_ppb() const;
  /// Whether they are known well enough for the ensemble.
  [[nodiscard]] bool steady() const;

 private:
  std::array<Estimator, kMaxMembers> estimators_;
  Nanos good_link_ = kMaxCounter;  ///< The width of a good link lately. It rises only slowly.
  Nanos correction_ = 0;           ///< What averaging adds to every estimator.
};

/// One member's line against this device's counter at x. Past its end it runs straight on, at its natural
/// rate.
Trend course_of(const Line& line, const Trend& ruler, Nanos x);
/// Group time, likewise: the median of the lines.
std::optional<Trend> course_of(const Datum& datum, const RulerTrends& rulers, Nanos x);
/// The rate of `course_of` without corrections: the ensemble's rate, or true time's. With `turn_ppb`, what it
/// would be after that sum of turns.
std::optional<double> natural_ppb(const Datum& datum, const RulerTrends& rulers,
                                  std::optional<std::int64_t> turn_ppb = std::nullopt);

}  // namespace meshtime
