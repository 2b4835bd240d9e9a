// Decides when a disk that was empty, old or damaged has heard enough of the device's past.
#pragma once

#include "device/log/restorer.h"

namespace meshtime {

/// Each stamp has two holders, so all come back if at most one neighbour is missing. An empty disk does not
/// know who its neighbours were, but those that answer say who may be among them. Nobody is waited for once
/// it is gone.
class LostPast {
 public:
  /// The neighbours that have listed all that they hold, and those that are known of and have not.
  struct Roll {
    std::set<DeviceId> answered;
    std::set<DeviceId> unanswered;
    bool knows_the_place = false;  ///< One that has answered is fixed. A vehicle cannot say who is missing.
  };

  LostPast(Context& context, LogStore& store, const Restorer& restorer, const net::Surroundings& surroundings)
      : context_(context), store_(store), restorer_(restorer), surroundings_(surroundings) {}

  void note(DeviceId neighbour, const Acquaintance& said);
  /// Tells the store once it lacks nothing that can be had. Only while it `may_lack_entries`.
  void settle(const Roll& roll);
  /// Whether the device is known to have run before its disk was lost.
  [[nodiscard]] bool is_known() const { return remembered_ || restorer_.restored() > 0; }
  /// When the neighbour should be asked whom it misses.
  [[nodiscard]] Deadline ask_at(DeviceId neighbour) const;

 private:
  [[nodiscard]] bool has_heard_enough(const Roll& roll) const;

  Context& context_;
  LogStore& store_;
  const Restorer& restorer_;
  const net::Surroundings& surroundings_;
  bool remembered_ = false;
  std::map<DeviceId, std::vector<DeviceId>> missed_;  ///< By each neighbour.
  Deadline give_up_at_;
};

}  // namespace meshtime
