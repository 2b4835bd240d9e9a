// All of a device's surveys: true time, its group's datum, and any other datum that the mine's time rests on.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "device/links/pace.h"
#include "device/steering/consensus.h"

namespace meshtime {

/// The bounds on one subject, and the best guess of it.
struct Watch {
  Survey survey;
  Consensus consensus;
  /// The fix as evidence, once somebody has asked: for the mine alone, and for the group too.
  mutable std::array<SharedBytes, 2> parts;

  void update(std::span<Source> sources, const std::optional<Pulse>& pulse, Nanos at, Counter now);
};

class Surveyor {
 public:
  Surveyor(Member self, bool vehicle, const MineRules& rules);

  void on_pulse(const Pulse& pulse) { pulse_ = pulse; }
  void update(std::span<Source> sources, bool mine_has_anchors, Nanos at, Counter now);
  [[nodiscard]] bool blames_own_clock() const;
  /// The survey of a group's datum, begun if need be.
  Watch& watch(GroupId group, const Charter& charter);
  void keep_only(std::span<const GroupId> groups);
  /// Drops everything measured, after a fault in this device's own clock.
  void clear();

  [[nodiscard]] const Watch* find(GroupId group) const;
  [[nodiscard]] const Watch& truth() const { return truth_; }
  /// Whether feeds that outvote a liar have been heard from lately.
  [[nodiscard]] bool truth_is_live(Counter now) const;
  /// The latest pulse of this device's own feed, while that is live.
  [[nodiscard]] std::optional<Pulse> pulse(Counter now) const;
  /// What to tell neighbours of true time: a device with a feed reports the feed, so that two can agree.
  [[nodiscard]] std::optional<RulerClaim> truth_claim(Nanos at, Counter now) const;

 private:
  [[nodiscard]] Watch make(Subject subject, std::optional<Charter> charter) const;

  Viewpoint view_;
  Pace pace_;
  Watch truth_;
  std::vector<std::unique_ptr<Watch>> datums_;
  std::optional<Pulse> pulse_;
};

}  // namespace meshtime
