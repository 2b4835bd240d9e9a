// Liars that need no key at all: they resend, relay and imitate other devices' frames.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

std::unique_ptr<Liar> make_replayer(const LiarSetup& setup);
/// `twin` and `wormhole`.
std::unique_ptr<Liar> make_twin(const LiarSetup& setup);

}  // namespace meshtime::lab
