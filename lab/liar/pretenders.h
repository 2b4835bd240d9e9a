// `meddle`, variants 5 and 6: say that records are safe which are not.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

/// Null unless the lie names one of those variants.
std::unique_ptr<Liar> make_pretender(const LiarSetup& setup);

}  // namespace meshtime::lab
