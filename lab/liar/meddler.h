// `meddle`: works against the questions that gateways ask, their answers, and alarms.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

std::unique_ptr<Liar> make_meddler(const LiarSetup& setup);

}  // namespace meshtime::lab
