// How the members of a datum agree on a certificate: one proposes, and enough of the others endorse.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "device/groups/situation.h"

namespace meshtime {

/// A certificate that now has enough endorsements.
struct Endorsed {
  Announcement announcement;
  Digest digest{};
};

class Council {
 public:
  Council(const MineRules& rules, std::uint64_t seed) : pace_(rules), random_(seed) {}

  /// Call once a round. Proposes a renewal when it is this member's turn, or a new group when there is cause.
  std::optional<Endorsed> deliberate(const Situation& situation, const KeyPair& key);
  /// Takes a vetted proposal that names this device as a member.
  std::optional<Endorsed> consider(Announcement proposal, const Digest& digest, const Situation& situation,
                                   const KeyPair& key);
  /// Stops asking for endorsements of a certificate that has them.
  void settle(const Digest& digest);

  /// After the counter has jumped back.
  void restart_timers(Counter now);

  [[nodiscard]] Counter next_timer() const;
  void poll(std::vector<Message>& out, Counter now);

 private:
  /// A proposal that this device has endorsed.
  struct Motion {
    Announcement announcement;
    Digest digest{};
    Counter due;
    int sends_left = 0;
  };

  bool my_turn(const Situation& situation);
  [[nodiscard]] bool in_turn(const Announcement& proposal, const Situation& situation) const;
  [[nodiscard]] bool has_endorsed(GroupId group, std::int64_t number) const;
  [[nodiscard]] bool may_endorse(const Certificate& proposal, const Situation& situation) const;
  std::optional<Endorsed> endorse(Announcement proposal, const Digest& digest, const Situation& situation,
                                  const KeyPair& key);
  std::optional<Endorsed> conclude(const Motion& motion, const Situation& situation);

  Pace pace_;
  Random random_;
  std::vector<Motion> motions_;
  /// The renewals that it endorsed lately, by group and number. It never endorses two that share both.
  std::deque<std::pair<GroupId, std::int64_t>> renewed_;
  Digest due_after_{};  ///< The certificate whose renewal has been due since `due_since_`.
  Counter due_since_;
  Counter next_founding_;
};

}  // namespace meshtime
