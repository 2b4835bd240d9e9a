// All of a device's surveys: true time, its group's datum, and that of a group that it is leaving or trying.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "device/bounds/bearing.h"
#include "device/mac/pace.h"
#include "device/steering/consensus.h"

namespace meshtime {

/// The bounds on one subject, and the best guess of it.
struct Watch {
  Survey survey;
  Consensus consensus;
  /// The latest fix. It outlasts a contradiction, as what the rulers did afterwards cannot make it wrong.
  std::shared_ptr<const Bearing> bearing;
};

/// A rate that is known this well will do to found a group on.
inline constexpr double kKnownRatePpb = 10'000;

/// The best guess of true time, and how well it is known.
struct LiveTruth {
  Trend course;
  Nanos half_width = 0;
  double rate_doubt_ppb = 0;
};

/// What one round's surveys go by.
struct Sightings {
  std::vector<Source> sources;
  std::vector<LeftOut> left_out;
  Nanos at = 0;
  Nanos ahead = 0;  ///< As in `Claim`.
};

class Surveyor {
 public:
  Surveyor(Member self, bool vehicle, const MineRules& rules);

  void on_pulse(Pulse pulse);
  void update(Sightings& sightings, bool mine_has_anchors, Counter now);
  /// See `Survey::on_slip`.
  void on_slip(Slip found, Slip lately);
  [[nodiscard]] bool blames_own_clock() const;

  /// Surveys a group's datum at once. `earlier` are bounds on rulers that it has no survey of.
  const Watch& try_out(const Datum& datum, Sightings& sightings, Counter now, const Samples& earlier = {});
  void keep_only(std::span<const GroupId> groups);
  /// Drops everything measured, after a fault in this device's own clock.
  void clear();

  /// Null until it has a bearing.
  [[nodiscard]] const Watch* find(GroupId group) const;
  [[nodiscard]] const Watch& truth() const { return truth_; }
  /// Absent unless feeds that outvote a liar have been heard from lately.
  [[nodiscard]] std::optional<LiveTruth> live_truth(Counter now) const;
  /// The last that it was, at a known rate.
  [[nodiscard]] const std::optional<LiveTruth>& last_truth() const { return last_truth_; }
  /// The latest pulse of this device's own feed, while that is live.
  [[nodiscard]] std::optional<Pulse> pulse(Counter now) const;
  /// What to tell neighbours of true time: a device with a feed reports the feed, so that two can agree.
  [[nodiscard]] std::optional<RulerClaim> truth_claim(Nanos at, Counter now, Nanos ahead = 0) const;

 private:
  [[nodiscard]] Watch make(Subject subject, std::optional<Charter> charter) const;
  void update_datum(Watch& watch, Sightings& sightings, Counter now);

  Viewpoint view_;
  Pace pace_;
  Watch truth_;
  std::optional<LiveTruth> last_truth_;
  std::vector<std::unique_ptr<Watch>> datums_;
  std::optional<Pulse> pulse_;
};

/// The middling half-width of a bearing's rulers.
Nanos usual_half_width(const Bearing& bearing);

}  // namespace meshtime
