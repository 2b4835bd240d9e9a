// Carries certificates out from the datum, votes in to it, and each quorum out again.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "common/base/random.h"
#include "device/groups/ledger.h"
#include "device/links/neighbourhood.h"

namespace meshtime {

/// Where a device stands in its group.
struct Place {
  GroupId group = 0;
  bool orphan = true;
  std::int64_t depth = kUnknownDepth;
  std::optional<std::size_t> member;  ///< Its index in the datum.
  std::optional<MeshTime> time;       ///< Its guess of group time.
};

/// Every relay waits a random moment, and is called off once enough neighbours have made it. Beacons say what
/// each device holds, which repairs what the radio lost.
class Courier {
 public:
  Courier(const MineRules& rules, bool vehicle, std::uint64_t seed);

  /// Passes on a certificate of the followed group.
  void announce(Filing& entry, Counter now);
  static void overhear(Relay& relay);
  /// True if the ballots made their certificate mine-wide.
  bool on_ballots(const Ballots& ballots, Ledger& ledger, const Place& place, const Roster& roster,
                  Counter now);
  void on_own_vote(Filing& entry, const Vote& vote, const Place& place, const Roster& roster, Counter now);
  /// Call once a round.
  void repair(const Ledger& ledger, const Neighbourhood& neighbourhood, const Place& place, Counter now);

  [[nodiscard]] Counter next_timer(const Ledger& ledger) const;
  /// Sends what is due. True if that made a certificate mine-wide.
  bool poll(const Ledger& ledger, const Place& place, const Roster& roster, std::vector<Message>& out,
            Counter now);

  /// The longest that an announcement waits.
  [[nodiscard]] Nanos announce_window() const { return announce_window_; }

 private:
  void schedule(Relay& relay, Counter from, Nanos window, int spare_copies);
  void resend(Filing& entry, bool with_bundle, Counter now);
  bool help(const Ledger& ledger, const Neighbour& neighbour, const Place& place, bool act, Counter now);
  void remind(Filing& entry, const Neighbourhood& neighbourhood, const Place& place, Counter now);
  void owe(Filing& entry, std::uint32_t seats, Counter due) const;
  void watch_for_quorum(Filing& entry, const Place& place, const Roster& roster, Counter now) const;
  void send_votes(const Filing& entry, Ballots ballots, std::uint32_t seats);
  void queue(Bytes gossip);
  void release(std::vector<Message>& out, Counter now);

  Pace pace_;
  Ratings ratings_;
  bool vehicle_;
  std::size_t vouches_needed_;
  std::size_t votes_per_frame_;
  Nanos announce_window_;
  Nanos bundle_window_;
  Nanos vote_window_;
  Random random_;
  std::deque<Bytes> backlog_;  ///< What would overflow the radio's queue if it were sent at once.
  Counter backlog_due_ = Counter::never();
};

}  // namespace meshtime
