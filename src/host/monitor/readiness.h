// A go or no-go for several devices at once, as before a blast.
#pragma once

#include "host/monitor/mine_view.h"
#include "host/monitor/roll_call.h"

namespace meshtime::monitor {

struct Demand {
  std::vector<std::string> names;
  std::optional<std::string> place;  ///< Zones, with `;` between. It takes every device that may be there.
  Nanos within = kDefaultWithin;
  bool group = false;  ///< Their group intervals are judged, and must be of one group.
};

struct Readiness {
  bool go = true;
  Nanos oldest_news = 0;
  /// Each with why it is not ready, which is empty if it is. They point into the view.
  std::vector<std::pair<const DeviceView*, std::string>> devices;
  /// Those in other zones that are not ready by their last reports, if a place was given.
  std::vector<const DeviceView*> left_out;
  std::size_t without_zone = 0;  ///< How many were taken only for that.
};

/// Throws BadInput for a name or a zone that the roster lacks. One with no zones at all has every place.
std::vector<DeviceId> devices_to_ask(const MineView& mine, const Demand& demand);
/// Throws the same. The view must have been judged after `take_answers`.
Readiness judge_readiness(const MineView& mine, const Demand& demand, const Roll& roll, Nanos now);

}  // namespace meshtime::monitor
