// A misspelt zone leaves its device out of a GO, and only the operator can tell it from a new one.
#pragma once

#include "host/provision/details.h"

namespace meshtime {

struct ZoneCheck {
  std::vector<std::string> confirmed;  ///< New zones, each with all that lies in it.
  bool from_list = false;              ///< Nobody reads every cell of a list.
};

/// Returns the zones of `changed` that no device in service has yet, unless they are confirmed. Throws
/// BadInput for one that looks like a slip for another, and for any that a list adds to a sealed roster with
/// zones.
std::vector<std::string> check_new_zones(const Roster& roster, std::span<const Details> changed,
                                         const ZoneCheck& check);

}  // namespace meshtime
