// What a new era's time must pass before a device may give it. See docs/bound.md.
#pragma once

#include <optional>

#include "device/groups/situation.h"
#include "device/timekeeper/saved.h"

namespace meshtime {

/// Added to each warning, as a clock may have led its era's time, and two eras' times part a little.
inline constexpr Nanos kMostAhead = (kUsualLeadSeconds + 2) * kSecond;

class LastEra {
 public:
  /// The device has gone from one era to the next while it ran, so it knows the last time that it gave.
  void carry_on(MeshTime last, Counter now, bool skipped_an_era = false) {
    left_ = {now, last};
    skipped_an_era_ = skipped_an_era;
  }
  void on_clock_fault() { left_.reset(); }

  /// The last era's time, had it run on.
  [[nodiscard]] std::optional<MeshTime> running(Counter now) const;
  /// The same, as a calendar that read this when the counter read 0.
  [[nodiscard]] std::optional<CalendarTime> calendar_zero() const;
  /// Whether to tell neighbours that this era's time is no more than `kWorthWaiting` behind the last one's.
  [[nodiscard]] bool carries_on(const Situation& situation) const;
  /// What a group should be founded no more than that behind. Needs only the situation's peers.
  [[nodiscard]] std::optional<MeshTime> reached(const Situation& situation, const Saved& saved) const;
  /// What to tell neighbours that may have lost their disks, unless it sees that this era's time is not far
  /// behind an earlier one's.
  [[nodiscard]] std::optional<EarlierEra> warning(const Situation& situation, const Saved& saved) const;
  /// Another's warning, if that says more. A device may have given times by a disk some hops away.
  [[nodiscard]] std::optional<BeaconExtra> passed_warning(const Situation& situation,
                                                          const Saved& saved) const;
  /// Its own while it winds up, when they may be in the next era already. `time` is its clock's, and
  /// `on_disk` what its disk bounds.
  [[nodiscard]] std::optional<EarlierEra> parting_warning(std::optional<MeshTime> time,
                                                          std::optional<MeshTime> on_disk, Counter now) const;
  /// No time that the device gave in an earlier era was later. `at_start` bounds this era's time at its
  /// start.
  [[nodiscard]] std::optional<MeshTime> ceiling(const Situation& situation, const Saved& saved,
                                                MeshTime at_start) const;

 private:
  /// The ceiling on its disk, unless neighbours know better.
  [[nodiscard]] static std::optional<MeshTime> on_disk(const Situation& situation, const Saved& saved);

  std::optional<std::pair<Counter, MeshTime>> left_;
  bool skipped_an_era_ = false;
};

}  // namespace meshtime
