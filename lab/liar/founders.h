// `found` and `squat`: liars that invite their neighbours into a datum before anybody else can.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

std::unique_ptr<Liar> make_false_founder(const LiarSetup& setup);
std::unique_ptr<Liar> make_squatter(const LiarSetup& setup);

}  // namespace meshtime::lab
