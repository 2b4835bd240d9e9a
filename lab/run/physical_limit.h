// The physical limit of a run of processes, whose datum the lab cannot see.
#pragma once

#include "lab/check/rows.h"
#include "lab/world/mine.h"

namespace meshtime::lab::processes {

/// Sets each site's `limit_ns` to its mean over a few rounds from `settle_s` on. The four fixed devices with
/// a group's narrowest intervals stand for its datum.
void add_physical_limits(const Mine& mine, check::Outcome& outcome);

}  // namespace meshtime::lab::processes
