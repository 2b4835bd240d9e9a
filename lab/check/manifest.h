// run.json: all of an outcome that its CSV files do not hold.
#pragma once

#include <filesystem>

#include "lab/check/rows.h"

namespace meshtime::check {

void write_manifest(const Outcome& outcome, const std::filesystem::path& folder);
/// An outcome with no rows. Throws BadInput.
Outcome read_manifest(const std::filesystem::path& folder);

}  // namespace meshtime::check
