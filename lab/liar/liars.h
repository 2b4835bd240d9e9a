// The lab's opponents. Each runs the real protocol with a valid key, and bends what it says.
#pragma once

#include <memory>

#include "lab/world/liar.h"

namespace meshtime::lab {

/// A `LiarFactory` for every `how` of the scenario format.
std::unique_ptr<Liar> make_liar(const LiarSetup& setup);

}  // namespace meshtime::lab
