// A chip that leaps ahead of the counter was set, or is faulty, or ran on through a pause. No host can tell
// which. But a pause that no link shows was shared by every neighbour, and their chips show it too.
#pragma once

#include <optional>
#include <vector>

#include "common/base/host_clocks.h"
#include "device/links/neighbourhood.h"

namespace meshtime {

/// Longer than an anchor may take to poll.
inline constexpr Nanos kFeedsSpeakWithin = 40 * kSecond;

class LeapWatch {
 public:
  LeapWatch(const MineRules& rules, bool has_chip)
      : has_chip_(has_chip),
        liars_(static_cast<std::size_t>(rules.tolerated_faults)),
        silence_(Pace(rules).silence) {}

  struct Ruling {
    CalendarLeap leap;
    bool paused = false;  ///< Nothing excludes that.
  };

  void on_leap(CalendarLeap leap, Counter now);
  /// Call each round. It rules once on each leap. `truth_silence` is the time since feeds bore the device
  /// out.
  std::optional<Ruling> review(const Neighbourhood& neighbourhood, Nanos truth_silence, Counter now);
  /// Links or feeds have shown a fault by themselves. Gives any leap that awaited a ruling.
  std::optional<CalendarLeap> on_clock_fault();
  [[nodiscard]] bool has_chip() const { return has_chip_; }
  [[nodiscard]] Nanos last_leap() const { return own_ ? own_->leap.by : 0; }
  [[nodiscard]] bool awaits_ruling() const { return own_ && !own_->ruled; }
  /// What to tell neighbours: its leap, or 0 if another has told of one that its own chip does not show.
  [[nodiscard]] std::optional<BeaconExtra> extra(Counter now) const;

 private:
  struct Told {
    DeviceId device = 0;
    Nanos by = 0;
    Counter at;
    Counter since;
  };
  struct Own {
    CalendarLeap leap;
    Counter at;
    bool shared = false;
    bool ruled = false;
  };

  [[nodiscard]] Nanos tells_for() const;
  void hear(const Neighbourhood& neighbourhood, Counter now);
  [[nodiscard]] bool may_be_shared(const Own& own, const Neighbourhood& neighbourhood, Counter now) const;

  bool has_chip_;
  std::size_t liars_;
  Nanos silence_;
  std::vector<Told> told_;  ///< Kept for a while, as a neighbour that was paused starts again.
  std::optional<Own> own_;
};

}  // namespace meshtime
