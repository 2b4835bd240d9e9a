// Reads a trail of version 1.
#pragma once

#include "device/evidence/trail.h"

namespace meshtime {

std::optional<Trail> decode_first_trail(ByteView bytes);

}  // namespace meshtime
