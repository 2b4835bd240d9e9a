// What `meshtime-lab plan` writes and says.
#pragma once

#include <filesystem>

#include "lab/plan/design.h"

namespace meshtime::planning {

/// Writes plan.html and plan.json, and for a mine that was planned here roster.csv, layout.csv and
/// scenario.toml. Returns a summary for a terminal.
std::string write_design(const Design& design, const std::filesystem::path& folder);

}  // namespace meshtime::planning
