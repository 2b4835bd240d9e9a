// A fixed device's part in datums: founding them, accepting a place in them, and keeping its lines going.
#pragma once

#include <deque>
#include <vector>

#include "device/groups/allegiance.h"
#include "device/groups/founding.h"
#include "device/groups/line_writer.h"

namespace meshtime {

class DatumDuty {
 public:
  DatumDuty(const MineRules& rules, std::uint64_t seed) : pace_(rules), random_(seed) {}

  /// Call each round. Gives `allegiance` any line that it draws, and is true if there was one.
  bool review(const Situation& situation, Allegiance& allegiance);
  /// Whether a neighbour has named it in a charter that it has not yet drawn a line for.
  [[nodiscard]] bool is_invited(const Peers& peers, const Member& self) const;
  /// Takes a vote whose signature has been checked.
  void count(GroupId group, const Vote& vote, Counter now);
  /// Gives up every line for good, after a fault in this device's own clock.
  void resign(Counter now);

 private:
  [[nodiscard]] bool has_drawn(GroupId group) const;
  bool begin(const Datum& datum, const Start& start, const Situation& situation, Allegiance& allegiance);
  bool answer_invitations(const Situation& situation, Allegiance& allegiance);

  Pace pace_;
  Random random_;
  std::vector<LineWriter> writers_;  ///< The newest few.
  std::deque<GroupId> drawn_;        ///< It never begins a second line in one group.
  Counter next_founding_;
  int failed_foundings_ = 0;
};

}  // namespace meshtime
