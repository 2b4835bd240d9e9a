// The control room's map, for a mine that is only planned.
#pragma once

#include <string>
#include <string_view>

namespace meshtime::monitor {

/// `json` is the plan.json of docs/planning.md.
std::string plan_page(std::string_view json);

}  // namespace meshtime::monitor
