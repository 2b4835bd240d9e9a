// Carries votes to the datum.
#pragma once

#include <vector>

#include "common/base/random.h"
#include "device/groups/situation.h"
#include "device/wire/votes.h"

namespace meshtime {

/// Each device hands a vote to the neighbour that is nearest the datum. A liar can drop what it
/// is handed. So once a round of votes has failed, each hands it to two, and no tolerated liar can stop it.
class VoteRelay {
 public:
  VoteRelay(const MineRules& rules, std::uint64_t seed);

  /// Call each round. Votes for another group, or from before the last round of votes, are dropped.
  void review(const Datum* datum, std::int64_t round, bool member, const Peers& peers, Counter now,
              bool has_news = true);
  /// Call it after `review`, with the summary, time, birth and `GroupView::delay` of the same group.
  void note_lease(const Summary& lines, MeshTime time, MeshTime born, Nanos delay, Counter now);
  /// The distance that it states until it first has a group.
  void resume(std::int64_t distance) { distance_ = group_ == 0 ? distance : distance_; }
  /// A packed room cannot hold each vote twice. Where two carriers are due, they take a round each in turn.
  void set_packed(bool packed) { packed_ = packed; }
  void set_adrift(bool adrift) { adrift_ = adrift; }
  /// Takes an untrusted message, and returns the votes in it that are new here and verify.
  std::vector<Vote> receive(ByteView body, const Datum& datum, const Roster& roster, Counter now);
  void add_own(const Vote& vote, Counter now);

  [[nodiscard]] Counter next_timer() const { return due_; }
  void poll(const Datum& datum, const Peers& peers, std::vector<Message>& out, Counter now);
  void describe(Position& position) const { position.distance = distance_; }
  [[nodiscard]] bool in_trouble() const { return rounds_in_trouble_ > 0; }
  [[nodiscard]] std::int64_t distance() const { return distance_; }

 private:
  struct Kept {
    Vote vote;
    std::vector<DeviceId> handed;
    bool from_member = false;
  };

  [[nodiscard]] bool is_usable(const Peer& peer, Counter now) const;
  [[nodiscard]] std::int64_t find_distance(const Peers& peers, Counter now) const;
  [[nodiscard]] std::vector<const Peer*> nearer(const Peers& peers, Counter now) const;
  /// Null if it has been handed to enough of them.
  [[nodiscard]] const Peer* next_carrier(const Kept& kept, std::span<const Peer* const> nearest) const;
  [[nodiscard]] bool gathers() const;
  void hold(Counter now);
  Kept* find(const Vote& vote);
  Kept& keep(const Vote& vote);

  MineRules rules_;
  Pace pace_;
  Random random_;
  GroupId group_ = 0;
  std::int64_t round_ = 0;
  std::int64_t distance_ = kUnknownDistance;
  bool doubles_ = false;
  bool adrift_ = true;
  bool packed_ = false;
  bool unhurried_ = false;  ///< The group has had a lease for a while.
  bool gathering_ = false;
  std::int64_t leased_rounds_ = 0;
  std::int64_t rounds_in_trouble_ = 0;
  std::int64_t calm_rounds_ = 1'000;  ///< Since it last took the dearer way.
  int relapses_ = 0;
  Counter convoy_at_{-kMaxCounter};  ///< When this round's votes should pass.
  Counter due_ = Counter::never();
  std::vector<Kept> kept_;  ///< At most one for each seat of two seatings.
};

}  // namespace meshtime
