// Liars with no plan: they change fields of valid messages, and authenticate them again.
#pragma once

#include "lab/world/liar.h"

namespace meshtime::lab {

/// `fuzz` moves one field, which the variant chooses, by a small step. `garbage` sets many to absurd values,
/// and damages frames as well.
std::unique_ptr<Liar> make_fuzzer(const LiarSetup& setup);

}  // namespace meshtime::lab
