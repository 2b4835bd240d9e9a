// A device's life in groups: what it hears of them, which it follows, and what it passes on.
#pragma once

#include "device/groups/news/line_teller.h"
#include "device/groups/news/vote_relay.h"
#include "device/groups/recovery/datum_duty.h"
#include "device/groups/recovery/landmarks.h"

namespace meshtime {

class Groups {
 public:
  /// What it reads and measures with. All of it outlives the call.
  struct Means {
    const Roster& roster;
    const Neighbourhood& neighbourhood;
    Surveyor& surveyor;
    std::function<Sightings()> look;  ///< Empty while its own clock cannot be trusted.
  };

  Groups(Member self, bool vehicle, const MineRules& rules, Counter now, std::uint64_t seed,
         const History* history = nullptr);

  /// Takes a neighbour's latest beacon, which may have waited through a pause since it `arrived`. True if it
  /// now has news that should not wait for its turn.
  bool on_beacon(const Neighbour& neighbour, Counter arrived, const Means& means, Counter now);
  /// For the kinds `votes` and `map`. The body is untrusted.
  void on_message(MessageKind kind, ByteView body, const Means& means, Counter now);
  /// Call each round, after the surveys.
  void review(const Means& means, Counter now);
  /// Call each round after that, with a situation that it has described.
  void serve(const Situation& situation, const std::optional<Vote>& own_vote);
  /// After a fault in this device's own clock, or when it could have had one unseen.
  void leave(Counter now);
  /// After a restart: how far it was from its last datum.
  void resume(std::int64_t distance) { relay_.resume(distance); }

  /// Fills in the neighbours, the groups and the reach.
  void describe(Situation& situation, const Surveyor& surveyor) const;
  /// `position` has what the device says of itself, outside groups.
  Bytes payload(Position position, const Situation& situation, Room room);
  [[nodiscard]] bool held_back() const { return teller_.held_back(); }
  /// Those who most need the last payload.
  [[nodiscard]] const std::vector<DeviceId>& audience() const { return teller_.audience(); }
  [[nodiscard]] bool invites() const { return invites_; }
  [[nodiscard]] Counter next_timer() const { return std::min(relay_.next_timer(), landmarks_.next_timer()); }
  void poll(const Roster& roster, const KeyPair& key, std::vector<Message>& out, Counter now);

  [[nodiscard]] const Datum* followed() const { return allegiance_.followed(); }
  [[nodiscard]] const Peers& peers() const { return peers_; }
  [[nodiscard]] Counter joined() const { return allegiance_.joined(); }

 private:
  bool join_better(const Means& means, Counter now);
  [[nodiscard]] bool is_in_a_hurry(Counter now) const;

  Member self_;
  bool vehicle_;
  bool invites_ = false;       ///< The last payload had a charter.
  bool acknowledged_ = false;  ///< See `Room`.
  Pace pace_;
  Peers peers_;
  Allegiance allegiance_;
  LineTeller teller_;
  DatumDuty duty_;
  VoteRelay relay_;
  Landmarks landmarks_;
  bool lagging_ = false;  ///< See `Holdings`.
  bool forming_ = true;   ///< Its group is young, and has no lease yet.
};

/// See `Vote::round`.
std::int64_t vote_round(const GroupView& view, const MineRules& rules);

}  // namespace meshtime
