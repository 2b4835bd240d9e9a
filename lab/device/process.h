// The life of one device process.
#pragma once

#include <filesystem>

#include "lab/world/liar.h"

namespace meshtime::lab::processes {

/// Runs the device in `folder`, which is named by its number, on the board that this process inherited. It
/// dies with its conductor. Throws BadInput.
void run_device(const std::filesystem::path& folder, const LiarFactory& make_liar);

}  // namespace meshtime::lab::processes
