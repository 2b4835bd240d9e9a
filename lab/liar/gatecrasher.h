// `drain`, in the variants that abuse joining.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

/// Null unless the lie names variant 13 or 14.
std::unique_ptr<Liar> make_gatecrasher(const LiarSetup& setup);

}  // namespace meshtime::lab
