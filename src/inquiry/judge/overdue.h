// What an archive still lacks after a day is no longer on its way.
#pragma once

#include "inquiry/findings.h"
#include "inquiry/intake/sources.h"

namespace meshtime::inquiry {

/// How many of an archive's blind spots are gateways or entries that it has lacked for over a day. It changes
/// no finding, as it may go by the host's date, `now`.
std::size_t count_overdue(const std::vector<Finding>& blind_spots, const std::vector<Provenance>& sources,
                          std::optional<MeshTime> heard_until, Nanos now);

}  // namespace meshtime::inquiry
