// The life of one device process.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab::processes {

/// Becomes the nursery, and runs a device in each process that it forks. Throws BadInput unless a conductor
/// started it.
void run_devices(const LiarFactory& make_liar);

}  // namespace meshtime::lab::processes
