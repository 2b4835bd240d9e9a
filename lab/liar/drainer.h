// `drain`: makes others spend charge and air.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

std::unique_ptr<Liar> make_drainer(const LiarSetup& setup);

}  // namespace meshtime::lab
