// After a start, finds out whether the neighbours in reach hold entries that this disk has lost.
#pragma once

#include "device/log/exchange/restorer.h"
#include "device/net/surroundings.h"

namespace meshtime {

/// No disk can tell that it is old, so this follows every start. Nothing waits for a device out of reach.
class CatchUp {
 public:
  /// The time is held up for no longer than this, nor is a stamp unless its retry key may be on its way.
  static constexpr Nanos kLongestWait = 12 * kSecond;
  /// What one may wait in all, if so.
  static constexpr Nanos kLongestForALog = 55 * kSecond;

  CatchUp(const Context& context, const LogStore& store, const Restorer& restorer,
          const net::Surroundings& surroundings)
      : context_(context), store_(store), restorer_(restorer), surroundings_(surroundings) {}

  /// The neighbour has listed all that it holds. An empty disk is also told how long it may have been known.
  void note(DeviceId neighbour, std::optional<Nanos> known_for);
  /// About once a second.
  void run();

  /// Neighbours in reach are still listing or returning entries, so a short wait may find a retry key.
  [[nodiscard]] bool is_under_way() const;
  /// A neighbour in reach has entries that are not coming back, or has not told a disk that has lost some
  /// what it holds.
  [[nodiscard]] bool is_held_up() const { return restorer_.is_held_up() || awaits_a_list(); }
  /// A disk that has forgotten its holders has signs of one that it has yet to meet: beacons, or a gap in a
  /// log.
  [[nodiscard]] bool misses_a_holder() const;
  /// At most one known neighbour has not answered, and all that the others listed is back. Each stamp has two
  /// holders, so only one that was left with strangers can be missing.
  [[nodiscard]] bool is_complete() const { return roll_called_ && !restorer_.lacks_stamps(); }
  /// Entries may be on their way, and nothing shows that they cannot all be back by then.
  [[nodiscard]] bool may_end_by(Uptime then) const;
  [[nodiscard]] bool has_lost_some() const { return remembered_ || restorer_.restored() > 0; }
  /// This start is the first with its key.
  [[nodiscard]] bool is_first_start() const {
    return context_.is_new() && store_.was_empty() && !has_lost_some();
  }
  /// Only a neighbour can tell a first start from a folder that was put back to before it.
  [[nodiscard]] bool has_asked_any() const { return roll_called_ || !answered_.empty(); }
  /// The disk is empty or old, or may be.
  [[nodiscard]] bool has_forgotten() const {
    return has_lost_some() || (store_.was_empty() && !context_.is_new());
  }
  /// In a crowd the radio has partners, who need not be the old holders. So a disk that has lost entries asks
  /// for all those that its neighbours hear, a few at a time.
  [[nodiscard]] std::vector<DeviceId> to_seek() const;

 private:
  [[nodiscard]] bool is_unasked(DeviceId device) const;
  [[nodiscard]] bool awaits_a_list() const;
  /// Nobody has answered, or a neighbour may hear somebody who has not.
  [[nodiscard]] bool may_have_more_neighbours() const;
  /// One channel needs no search.
  [[nodiscard]] bool has_searched_for(Nanos span) const;
  /// A disk that has forgotten its holders has not listened for long enough to have heard them all.
  [[nodiscard]] bool is_meeting() const;
  /// Whether a fixed neighbour that was met within that span has not answered.
  [[nodiscard]] bool may_yet_answer(Nanos patience) const;
  void search();

  const Context& context_;
  const LogStore& store_;
  const Restorer& restorer_;
  const net::Surroundings& surroundings_;
  bool remembered_ = false;  ///< By a neighbour, from before this start.
  bool roll_called_ = false;
  std::set<DeviceId> answered_;
  std::map<DeviceId, Uptime> met_;
  std::map<DeviceId, Uptime> sought_until_;
  Uptime searching_until_;  ///< The search has lately found somebody.
};

}  // namespace meshtime
