// Decides when a disk that was empty, old or damaged has heard enough of the device's past.
#pragma once

#include "device/log/keys/key_recall.h"

namespace meshtime {

/// Each stamp has two holders, so all come back if at most one neighbour is missing. An empty disk does not
/// know who its neighbours were, but those that answer say who may be among them. It waits for those without
/// limit. A disk that is only damaged waits ten minutes, as the fall that damaged it may have destroyed them.
class LostPast {
 public:
  /// The neighbours that have given back all that they hold, and those that are known of and have not.
  struct Roll {
    std::set<DeviceId> answered;
    std::set<DeviceId> unanswered;
    bool knows_the_place = false;  ///< One that has answered is fixed. A vehicle cannot say who is missing.
  };

  LostPast(Context& context, LogStore& store, const Restorer& restorer, const KeyRecall& recall,
           const net::Surroundings& surroundings)
      : context_(context), store_(store), restorer_(restorer), recall_(recall), surroundings_(surroundings) {}

  void note(DeviceId neighbour, const Acquaintance& said);
  /// The neighbours that an empty disk waits for, which a restart must not forget.
  [[nodiscard]] std::set<DeviceId> to_save() const;
  /// Nor must it forget those that it waits for on a neighbour's word.
  [[nodiscard]] std::vector<KnownNeighbour> names_to_save() const;
  void recall(const KnownNeighbour& saved);
  /// Tells the store once it lacks nothing that can be had. Only while it `may_lack_entries`.
  void settle(const Roll& roll);
  /// Whether the device is known to have run before its disk was lost.
  [[nodiscard]] bool is_known() const { return remembered_ || restorer_.restored() > 0; }
  /// When the neighbour should be asked whom it misses.
  [[nodiscard]] Deadline ask_at(DeviceId neighbour) const;
  /// Those of the missing that the radio should take as peers, a few in turn.
  std::vector<DeviceId> to_seek();
  /// What keeps new retry keys waiting, for a client.
  [[nodiscard]] std::string awaited() const;

 private:
  [[nodiscard]] bool has_nothing_to_add(DeviceId device) const;
  /// Those who may hold entries, and have not been heard. Absent if it is too soon to tell.
  [[nodiscard]] std::optional<std::set<DeviceId>> missing(const Roll& roll) const;

  Context& context_;
  LogStore& store_;
  const Restorer& restorer_;
  const KeyRecall& recall_;
  const net::Surroundings& surroundings_;
  bool remembered_ = false;
  /// Whom each neighbour named to an earlier start; the device itself names those that it heard. Only the
  /// same one can take that back, as those that it has met since know no better.
  std::map<DeviceId, std::set<DeviceId>> saved_;
  std::set<DeviceId> unanswered_;                  ///< At the last look.
  std::set<DeviceId> acquainted_;                  ///< The fixed neighbours that knew it before this start.
  std::map<DeviceId, std::set<DeviceId>> missed_;  ///< By each neighbour.
  std::map<DeviceId, std::set<DeviceId>>
      company_;  ///< Those of them that it has ever called the device's own.
  Uptime first_told_at_;
  Deadline patient_until_;
  DeviceId seek_from_ = 0;
  Uptime turn_ends_;
  bool knows_the_place_ = false;  ///< At the last look,
  std::set<DeviceId> missing_;    ///< and who was missing then.
};

}  // namespace meshtime
