// `found` and `squat`: liars that invite their neighbours into a datum before anybody else can.
#pragma once

#include "device/steering/estimator.h"
#include "lab/world/liar.h"

namespace meshtime::lab {

/// Mesh time by the liar's own disk, if this is the read of that.
std::optional<Trend> recalled_time(const DiskResult& result, const LiarSetup& setup);

std::unique_ptr<Liar> make_false_founder(const LiarSetup& setup);
std::unique_ptr<Liar> make_squatter(const LiarSetup& setup);

}  // namespace meshtime::lab
