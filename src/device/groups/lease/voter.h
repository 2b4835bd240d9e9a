// A voter's one duty: to grant no lease without the margin that joins it to every lease it granted before.
#pragma once

#include <optional>
#include <vector>

#include "device/evidence/grounds.h"
#include "device/groups/lease/margin.h"
#include "device/groups/lease/undertaking.h"
#include "device/wire/votes.h"

namespace meshtime {

/// A lease that a voter is willing to grant, once an undertaking that covers it is on disk.
struct Offer {
  Obstacle obstacle = Obstacle::none;  ///< Otherwise the rest is empty.
  Grant grant;
  std::optional<MeshTime> parent_until;
  Pledge pledge;
  std::optional<MeshTime> over_by;  ///< As in `Undertaking`, for this pledge.
  EarlierLeases earlier;

  [[nodiscard]] bool settled() const { return grant.exact_from == MeshTime{}; }
  /// All that a restart must allow for.
  [[nodiscard]] Band exposure() const { return pledge.course.widened(grant.margin); }
};

class Voter {
 public:
  explicit Voter(const MineRules& rules) : rules_(rules) {}

  /// Its pledges up to `now` are lost, after a restart or a fault in its clock. `saved` is all that is left.
  void forget(Counter now, const std::optional<Undertaking>& saved);

  /// Whether its pledges show that mesh time cannot be the group's. It says so before any pledge is asked
  /// for, so that a better group can be founded. As that may never come, it asks less with each term for
  /// which it has refused.
  bool rules_out(const Footing& group, const Grounds& grounds, Counter now);
  /// What it would grant `group` up to `until`. `grounds` are its own, and `history` says whether this era
  /// has had a time.
  Offer consider(const Footing& group, MeshTime until, const Grounds& grounds, bool history, Counter now);
  /// Call as the vote leaves.
  void pledge(const Offer& offer);
  /// Drops the pledges that an exact lease of this group has overtaken. Call each round, as a group that is
  /// soon handed over may never be voted on while it has one. True if there were any.
  bool drop_overtaken(const Footing& group, Counter now);
  /// No lease that it has ever granted lasts longer.
  [[nodiscard]] Counter pledged_until() const { return pledged_until_; }

 private:
  struct Forgotten {
    Counter ended;  ///< No lease that it has forgotten lasts longer.
    std::optional<Undertaking> saved;
    /// The best bounds on it so far. A lease's own margin would never close if they were always taken afresh.
    std::optional<Band> best;
  };

  /// It has ruled a group out, and has not pledged without a margin since.
  struct Refusal {
    Counter since;
    Counter term_began;
    Nanos allowed = 0;  ///< After the first term.
  };

  [[nodiscard]] bool has_forgotten(GroupId group) const;
  /// Where a time line that kept to `band` can be now.
  [[nodiscard]] Interval<MeshTime> possible(const Band& band, Counter now) const;
  void find_end(const Grounds& grounds, Counter now);
  /// How far memories of the time may have parted since an undertaking with no end would have had one.
  [[nodiscard]] Nanos parted_since_due(const Grounds& grounds, Counter now) const;
  void keep_both_sides(const Grounds& grounds, Counter now);
  [[nodiscard]] std::vector<Band> bounds_on_forgotten(const Grounds& grounds, Counter now) const;
  Obstacle weigh_forgotten(Grant& grant, const Footing& group, const Grounds& grounds, Counter now);

  MineRules rules_;
  std::optional<Forgotten> forgotten_;
  std::optional<Refusal> refusal_;
  std::vector<Pledge> pledges_;  ///< One for each group that still matters.
  Counter pledged_until_{-kMaxCounter};
  /// Mesh time under the last narrow lease. Like a pledge it allows for no slip, so it counts only as a vote.
  std::optional<Mark> last_leased_;
  /// The same with no margin. A later one with a margin vouches for nothing until that could have closed.
  std::optional<Mark> last_exact_;
};

}  // namespace meshtime
