// Liars that aim at the rules by which a lost datum is replaced.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

std::unique_ptr<Liar> make_bridge_forger(const LiarSetup& setup);
std::unique_ptr<Liar> make_false_rival(const LiarSetup& setup);

}  // namespace meshtime::lab
