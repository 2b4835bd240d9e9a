// When a device that has a seat votes, and what it says.
#pragma once

#include <optional>

#include "device/groups/situation.h"
#include "device/timekeeper/durable_state.h"
#include "device/wire/votes.h"

namespace meshtime {

class VoteDuty {
 public:
  explicit VoteDuty(const MineRules& rules) : voter_(rules) {}

  void forget(Counter now, const std::optional<Undertaking>& saved) { voter_.forget(now, saved); }
  /// Call each round. A signed vote, once in each round of votes. It is safe to send.
  std::optional<Vote> review(const Situation& situation, Nanos in_group_for, const KeyPair& key,
                             DurableState& durable);

 private:
  void drop_overtaken(const Situation& situation, const DurableState& durable);
  void end_undertaking(const Situation& situation, DurableState& durable) const;
  [[nodiscard]] bool is_narrow_enough(const GroupView& view, const Situation& situation) const;

  Voter voter_;
  Nanos last_width_ = 0;
  Nanos last_pledged_ = 0;  ///< The uptime then.
  GroupId group_ = 0;
  std::int64_t round_ = 0;
};

/// Whether this is a voter whose disk still binds it to an earlier group.
bool is_unsettled(const Situation& situation, const DurableState& durable);

}  // namespace meshtime
