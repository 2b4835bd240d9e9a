// A fixed device's part in datums: founding them, accepting a place in them, and keeping its lines going.
#pragma once

#include <vector>

#include "common/base/random.h"
#include "device/groups/lease/line_writer.h"
#include "device/groups/recovery/allegiance.h"
#include "device/groups/recovery/founding.h"

namespace meshtime {

class DatumDuty {
 public:
  DatumDuty(const MineRules& rules, std::uint64_t seed) : pace_(rules), random_(seed) {}

  /// Call each round. Gives `allegiance` any line that it draws.
  void review(const Situation& situation, Allegiance& allegiance);
  /// Whether this neighbour has named it in a charter that it would look at.
  [[nodiscard]] bool is_invited_by(const Peer& peer, const Member& self) const;
  /// Takes a vote whose signature has been checked.
  void count(GroupId group, const Vote& vote, Counter now);
  /// Gives up every line for good, after a fault in this device's own clock.
  void resign();

 private:
  /// A cause to found a group, while it follows this one, and since when it could have.
  struct Wish {
    Cause cause = Cause::none;
    GroupId group = 0;
    std::optional<Counter> since;
    int failures = 0;
  };

  [[nodiscard]] bool has_drawn(GroupId group) const;
  void begin(const Datum& datum, const Origin& start, const Situation& situation, Allegiance& allegiance);
  void answer_invitations(const Situation& situation, Allegiance& allegiance);
  void found(const Situation& situation, Allegiance& allegiance);

  Pace pace_;
  Random random_;
  std::vector<LineWriter> writers_;  ///< The newest few.
  std::vector<GroupId> drawn_;       ///< It never begins a second line in one group.
  /// Neighbours whose invitations it has lately taken. They must wait, so that none can keep it occupied.
  std::vector<std::pair<DeviceId, Counter>> hosts_;
  Wish wish_;
};

}  // namespace meshtime
