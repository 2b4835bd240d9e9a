// The check that every command makes before it gives a roster to a device. An era that is dated ahead moves
// the mine's time for good, and away from the mine nothing has checked the clock that dated it.
#pragma once

#include "running_device.h"

namespace meshtime::cli {

struct EraAhead {
  std::uint32_t version = 0;  ///< In which it begins.
  Nanos lead = 0;
  std::string_view of;  ///< What it is ahead of, for people.
};

/// In rising order, and not those of merged branches.
std::vector<std::uint32_t> versions_that_begin_eras(const Roster& roster);

/// The first era that the device in `folder` would come to, and whose date it cannot bear out. Updates spread
/// one at a time, so a later era does not stop it from beginning. `daemon` is null if none runs.
std::optional<EraAhead> find_era_ahead(const Roster& roster, const std::filesystem::path& folder,
                                       RunningDevice* daemon);

/// Throws BadInput if there is one before version `confirmed`.
void require_no_era_ahead(const Roster& roster, const std::filesystem::path& folder, RunningDevice* daemon,
                          std::uint32_t confirmed = roster_format::kMaxVersion + 1);

}  // namespace meshtime::cli
