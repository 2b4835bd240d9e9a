// A stand-in for Ed25519 and SHA-256 that costs nanoseconds.
#pragma once

#include "common/crypto/crypto.h"

namespace meshtime::lab {

/// XXH3, keyed by the public key, at the real sizes. It catches any changed byte and any wrong key, but
/// anyone could forge it: the lab's liars do not try.
const Scheme& cheap_scheme();

}  // namespace meshtime::lab
