// Hindsight time: one clock for both sides of a split, worked out afterwards. It is the time of the voters'
// group at a few instants, its knots, and runs evenly in true time between them. So a counter's ratings bound
// it closely, where mesh time is free to move. See docs/formats-inquiry.md; verifier/hindsight.py must find
// the same.
#pragma once

#include <span>
#include <vector>

#include "common/base/answer.h"
#include "common/base/ratings.h"

namespace meshtime::inquiry {

inline constexpr std::size_t kMaxKnots = 32;

/// The instant at which a group's time was this, which is when its devices leave a trail.
struct Knot {
  GroupId group = 0;
  MeshTime time;

  /// The counter at that instant, by an answer that is about as late. Absent for any other.
  [[nodiscard]] std::optional<Interval<Nanos>> reading_by(const Answer& answer, const Ratings& ratings) const;
  friend bool operator==(const Knot&, const Knot&) = default;
};

/// One unbroken stretch of a counter, at the knots.
struct Passage {
  std::vector<Knot> knots;
  /// For each knot but the last: steps that add up to this may have passed unseen until the next.
  std::vector<Nanos> slacks;
  std::vector<std::optional<Interval<Nanos>>> readings;  ///< For each knot, by its own trail. They rise.
  Nanos slack = 0;                                       ///< Over the whole stretch. See `Watch`.
  std::int64_t excess_ppb = 0;
  DeviceId device = 0;
  bool moves = false;
  std::vector<DeviceId> voters;  ///< By the roster that it had then.
  std::size_t faulty_voters = 0;
};

/// How far the voters' passages carry a clock with the knots and voters of `own`.
struct BorneOut {
  std::size_t knots = 0;
  bool passed_the_next = false;  ///< Most voters did, so only the leg to it is in doubt.
};
BorneOut borne_out(const Passage& own, std::span<const Passage> others, const Ratings& ratings);

/// Hindsight time against one counter.
class HindsightClock {
 public:
  /// Of `others`, only those of its voters count, and only if they have the same knots and voters. It is
  /// right if `own` is, and no more voters' are false than may be faulty.
  HindsightClock(const Passage& own, std::span<const Passage> others, const Ratings& ratings);

  /// Equal for equal knots.
  [[nodiscard]] Name name() const { return name_; }
  /// Whenever the counter read this. Absent unless that is between two knots that the voters bear out.
  [[nodiscard]] std::optional<Interval<MeshTime>> at(Counter reading) const;

 private:
  /// From one knot to the next.
  struct Leg {
    Interval<MeshTime> times;
    Interval<Nanos> from;
    Interval<Nanos> to;
  };

  Name name_;
  Ratings ratings_;
  bool moves_;
  std::vector<Leg> legs_;
};

}  // namespace meshtime::inquiry
