// What `timeline --summary` prints.
#pragma once

#include "inquiry/timeline/sides.h"
#include "json.h"

namespace meshtime::cli {

/// The sides are those of `tally_sides`.
void print_sides(const std::vector<inquiry::SideTally>& sides, const inquiry::Parts& parts,
                 const Roster& roster);
Json sides_in_json(const std::vector<inquiry::SideTally>& sides);

}  // namespace meshtime::cli
