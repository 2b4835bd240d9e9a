// Output folders, read back and merged.
#pragma once

#include <filesystem>
#include <span>

#include "lab/check/recorder.h"

namespace meshtime::check {

/// Reads one run from the folders that its hosts wrote, which must agree on the scenario, the seed and the
/// start, and number their rounds alike. Throws BadInput.
Outcome read_folders(std::span<const std::filesystem::path> folders);

/// Writes a whole output folder, and judges it. Throws BadInput.
Judgement write_folder(Outcome outcome, const std::filesystem::path& folder);

}  // namespace meshtime::check
