// For the planner's tests.
#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "common/base/error.h"
#include "lab/plan/network.h"

namespace meshtime::planning {

/// Groups are given with spaces between codes and values.
inline std::string dxf(std::string_view entities, int units = 6, std::string_view header = "",
                       std::string_view layers = "") {
  std::string text = fmt::format(
      "999 comment 0 SECTION 2 HEADER {}9 $INSUNITS 70 {} 0 ENDSEC {}0 SECTION 2 ENTITIES {} 0 ENDSEC 0 EOF",
      header.empty() ? "" : fmt::format("{} ", header), units,
      layers.empty() ? "" : fmt::format("0 SECTION 2 TABLES 0 TABLE 2 LAYER {} 0 ENDTAB 0 ENDSEC ", layers),
      entities.substr(0, entities.find_last_not_of(' ') + 1));
  std::ranges::replace(text, ' ', '\n');
  return text;
}

inline Network network_of(std::string_view csv, double join_m = 0.5) {
  return join_lines(read_survey_points(csv, 1), join_m, {});
}

template <class Error = BadInput>
std::string refusal(const auto& attempt) {
  try {
    attempt();
  } catch (const Error& error) {
    return error.what();
  }
  return "nothing was refused";
}

}  // namespace meshtime::planning
