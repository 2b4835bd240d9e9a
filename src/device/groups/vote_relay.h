// Carries votes to the datum.
#pragma once

#include <vector>

#include "common/base/random.h"
#include "device/groups/peers.h"
#include "device/wire/votes.h"

namespace meshtime {

/// The sender names one neighbour to pass a vote on at once. Everybody else that is nearer the datum keeps
/// it, and sends it until the beacons of two that are nearer still show that they keep it too. So nothing
/// that one liar says can stop a vote.
class VoteRelay {
 public:
  VoteRelay(DeviceId self, const MineRules& rules, std::uint64_t seed);

  /// Call each round. Votes for another group, or from before the last round of votes, are dropped.
  void review(const Datum* datum, std::int64_t round, bool member, const Peers& peers, Counter now);
  /// Takes an untrusted message, and returns the votes in it that are new here and verify.
  std::vector<Vote> receive(ByteView body, const Datum& datum, const Roster& roster, Counter now);
  void add_own(const Vote& vote, Counter now);

  [[nodiscard]] Counter next_timer() const;
  void poll(const Datum& datum, const Peers& peers, std::vector<Message>& out, Counter now);
  /// Fills in the distance and the votes.
  void describe(Position& position) const;
  [[nodiscard]] std::int64_t distance() const { return distance_; }

 private:
  struct Kept {
    Vote vote;
    Counter due = Counter::never();
    Counter last;  ///< When it came, or was last sent.
    int sends = 0;
    bool carried = false;  ///< It has been passed on from here, or by somebody nearer.
    bool safe = false;     ///< Enough of those nearer keep it.
  };

  [[nodiscard]] bool is_nearer(const Peer& peer, Counter now) const;
  [[nodiscard]] static bool keeps(const Peer& peer, const Vote& vote);
  [[nodiscard]] std::int64_t find_distance(const Peers& peers, Counter now) const;
  [[nodiscard]] DeviceId choose_carrier(const Kept& kept, const Peers& peers, Counter now);
  Kept* find(const Vote& vote);
  Kept& keep(const Vote& vote, Counter now);

  DeviceId self_;
  MineRules rules_;
  Pace pace_;
  Random random_;
  GroupId group_ = 0;
  std::int64_t round_ = 0;
  Counter round_began_;
  std::int64_t distance_ = kUnknownDistance;
  std::vector<Kept> kept_;  ///< At most one for each seat of two seatings.
};

}  // namespace meshtime
