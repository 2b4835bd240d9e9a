// How crowded the air is with records, and so how long stamps should wait for others to share their entry.
#pragma once

#include <vector>

#include "common/base/ids.h"
#include "common/base/ratings.h"

namespace meshtime {

/// A sum whose terms fade away over about `span`.
class FadingSum {
 public:
  explicit FadingSum(Nanos span) : span_(span) {}

  void add(double term, Counter now);
  [[nodiscard]] double at(Counter now) const;

 private:
  Nanos span_;
  double sum_ = 0;
  Counter updated_;
};

/// Devices that cannot hear each other collide at the holders between them, and each collision brings more
/// frames. Past a point that feeds on itself, and takes the beacons with it. Only sending less often helps.
class AirLoad {
 public:
  AirLoad(const Ratings& ratings, bool on_battery);

  /// A frame of records, sent or heard, took this much air.
  void on_frame(Nanos air_time, Counter now);
  /// A neighbour asked for copies.
  void on_rival(DeviceId issuer, Counter now);
  void on_stamp(Counter now) { stamps_.add(1, now); }

  /// The share of the air that records have lately taken.
  [[nodiscard]] double load(Counter now) const { return load_.at(now); }
  /// About how many neighbours are competing for the air, beyond the one that does no harm.
  [[nodiscard]] int rivals(Counter now) const;
  [[nodiscard]] bool crowded(Counter now) const { return rivals(now) >= 2; }
  /// While several neighbours stamp at once, every receiver stays on: its windows could not carry them all.
  [[nodiscard]] Counter awake_until() const;
  /// Whether the neighbours can be taken to be doing so.
  [[nodiscard]] bool all_awake(Counter now) const { return now + span_ / 2 < awake_until(); }
  /// This device is asked for so many stamps that its holders had better stay awake.
  [[nodiscard]] bool is_busy(Counter now) const;
  /// The longest that a stamp should wait for others. It is 0 on quiet air.
  [[nodiscard]] Nanos gather_time(Counter now) const;

 private:
  /// Of the radio, against 1 Mbit/s. Waits grow with it, and are 0 where air costs nothing.
  double slowness_;
  bool on_battery_;
  Nanos span_;  ///< How long the air is remembered.
  FadingSum load_{span_};
  FadingSum stamps_{kSecond};
  std::vector<std::pair<DeviceId, Counter>> issuers_;  ///< Most recently heard last.
};

}  // namespace meshtime
