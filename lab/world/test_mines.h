// Small scenarios for the lab's tests.
#pragma once

#include <string>
#include <string_view>

#include "lab/world/scenario.h"

namespace meshtime::lab {

/// Devices 0 to 20 in a row.
inline constexpr std::string_view kStraight = "tunnel,from,to,length_m\nmain,portal,,600\n";
/// The same, with a bypass (21 to 29) from device 5 to device 15, and a dead end (30 to 34) off device 10.
inline constexpr std::string_view kLooped =
    "tunnel,from,to,length_m\nmain,portal,,600\nbypass,main@150,main@450,300\nstub,main@300,,150\n";

inline Scenario shipped(const std::string& name, const std::vector<std::string>& overrides = {}) {
  return load_scenario(std::string(MESHTIME_SOURCE_DIR) + "/scenarios/" + name + ".toml", overrides);
}

}  // namespace meshtime::lab
