// Lets a program that links a faster SHA-256 than libsodium's use it everywhere.
#pragma once

#include "common/crypto/crypto.h"

namespace meshtime {

/// Call before any thread starts.
void use_sha256(Digest (*hash)(ByteView));

}  // namespace meshtime
