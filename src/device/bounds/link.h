// Hard bounds on this device's counter as a function of one neighbour's, from the frames between them.
#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "device/bounds/baselines.h"
#include "device/bounds/slip.h"

namespace meshtime {

/// The support for both bounds at one reading of the neighbour's counter.
struct Crossing {
  Edge lower;
  Edge upper;

  [[nodiscard]] Interval<Nanos> at(Nanos theirs, const Freedom& freedom) const {
    return {project(Side::lower, lower, theirs, freedom), project(Side::upper, upper, theirs, freedom)};
  }
};

/// A frame's timestamps at its two ends, each on that end's counter, and its length.
struct Passage {
  Nanos sent = 0;
  Nanos received = 0;
  std::size_t bytes = 0;
  /// How far above its slowest rated speed this device's counter is known to have been running.
  std::int64_t headroom_ppb = 0;
};

/// A baseline can rest on a frame this much older than itself, so twice this must stay under `kMemory`.
inline constexpr Nanos kLinkMemory = 24 * kSecond;

class Link {
 public:
  Link(const Ratings& ratings, Freedom freedom) : ratings_(ratings), freedom_(freedom) {}

  /// Each returns by how much the frame contradicts the earlier ones, or 0. A contradiction means that one
  /// of the two devices is faulty, and empties the link.
  Nanos add_inbound(const Passage& frame);
  Nanos add_outbound(const Passage& frame);

  /// The tightest support at that reading. Absent until frames have passed both ways.
  [[nodiscard]] std::optional<Crossing> crossing(Nanos theirs) const;
  /// Of the frames that the neighbour has echoed, that which left nearest to this value of the device's
  /// counter.
  [[nodiscard]] std::optional<Point> outbound_near(Nanos own) const;
  /// The latest that this device's counter can have been at that reading.
  [[nodiscard]] std::optional<Nanos> latest_at(Nanos theirs) const;
  /// The least that this device's counter can gain on the neighbour's, at any instant within `span` of the
  /// last `settle`. The span is at most 15 s.
  [[nodiscard]] std::int64_t least_gain_ppb(Nanos span) const;
  /// Keeps bounds that `crossing` gave, to bound the rate later.
  void settle(const Sample& sample);
  void clear();

  /// A span of this device's counter with frames both ways at each end, and its slip against this neighbour
  /// alone. It rests on those four frames, and on no rating of this device's.
  struct Watched {
    Interval<Nanos> span;
    Slip slip;
    Nanos surely_lost = 0;  ///< The least that it lost, where `slip` has the most.
  };
  /// From the pinned frames, which at first are the link's first, to the latest.
  [[nodiscard]] std::optional<Watched> since_pin() const;
  /// Pins the last frames that it still holds from before this value of the device's counter.
  void pin(Nanos own);

  /// How much longer than `floor` the last outbound frame may have taken.
  [[nodiscard]] Nanos outbound_slack() const { return outbound_slack_; }
  [[nodiscard]] const Freedom& freedom() const { return freedom_; }

 private:
  static constexpr std::size_t kKept = 12;
  /// The latest points that said something new, oldest first.
  struct Points {
    std::array<Point, kKept> at;
    std::size_t count = 0;
    std::optional<Point> pinned;
  };
  struct Found {
    Edge edge;
    Nanos value = 0;
  };

  Nanos add(Side side, Point point);
  [[nodiscard]] Nanos least_delay(const Passage& frame) const;
  /// What the earlier frames say on that side, at a new one.
  [[nodiscard]] std::optional<Found> expected(Side side, Point point) const;
  [[nodiscard]] std::optional<Found> find(Side side, Nanos x) const;

  Ratings ratings_;
  Freedom freedom_;
  std::array<Points, 2> points_;
  Baselines baselines_{kLinkMemory};
  std::optional<Sample> baseline_;
  std::optional<Sample> settled_;
  Nanos outbound_slack_ = 0;
};

}  // namespace meshtime
