// Turns the logbooks of a run's hosts into one checked report.
#pragma once

#include <filesystem>
#include <vector>

#include "lab/check/recorder.h"

namespace meshtime::lab::processes {

struct Merged {
  check::Judgement judgement;
  std::size_t crashes = 0;  ///< Device processes that failed by themselves.
};

/// Each folder is one host's, and needs only its logbook once that host has read its disks back. With
/// `allow_missing`, a host that has no folder here counts as never having run. Throws BadInput.
Merged merge_logbooks(const std::vector<std::filesystem::path>& folders, const std::filesystem::path& out,
                      bool allow_missing = false);

}  // namespace meshtime::lab::processes
