// A voter's one duty: never to sign two certificates that one time line could not join.
#pragma once

#include <optional>

#include "device/groups/ledger.h"
#include "device/links/pace.h"

namespace meshtime {

/// The end of the last certificate that a voter signed, or knows to be mine-wide.
struct Pledge {
  GroupId group = 0;
  std::int64_t number = 0;
  MeshTime until;
  /// When its time line reaches `until`. Absent after a fault in the voter's own clock.
  std::optional<Interval<Counter>> ends;
  MeshTime unanchored_until;  ///< The latest end of such a certificate that admitted no anchor.
};

/// Bounds on the counter when a certificate's time line reaches `time`.
std::optional<Interval<Counter>> instant_of(const Certificate& certificate, const Fix& fix, MeshTime time,
                                            Counter now);

class Voter {
 public:
  Voter(const MineRules& rules, Counter start) : ratings_(rules.ratings), pace_(rules), start_(start) {}

  /// What the disk says. It may be old, so it counts only if no new mine-wide certificate comes.
  void restore(bool history, const std::optional<Pledge>& pledge);
  /// Neither this device nor its neighbours know of an earlier time, so it cannot have signed anything.
  void note_cold_start() { ready_ = ready_ || !restored_history_; }
  /// Call each round with the newest mine-wide certificate, and with that of the pledge, where they have a
  /// fix.
  void observe(const Filing& entry, const Fix& fix, Counter now);
  void on_own_clock_fault();

  /// Whether to vote for this certificate of the followed group. If so and it is binding, it becomes the
  /// pledge, which must be saved before the vote leaves.
  bool agree(const Filing& entry, const Fix& fix, Counter now);

  [[nodiscard]] const std::optional<Pledge>& pledge() const { return pledge_; }

 private:
  [[nodiscard]] bool continues(const Filing& entry, const Fix& fix, Counter now) const;
  [[nodiscard]] Nanos furthest_signed() const;
  void pledge_to(const Filing& entry, const Fix& fix, Counter now);

  Ratings ratings_;
  Pace pace_;
  Counter start_;
  bool restored_history_ = false;
  bool ready_ = false;
  std::optional<Pledge> pledge_;
};

}  // namespace meshtime
