// `backdate`: makes a neighbour's beacon seem to arrive before it was sent. It works on the frames
// themselves.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

std::unique_ptr<Liar> make_backdater(const LiarSetup& setup);

}  // namespace meshtime::lab
