// The short name of a key, which a person can copy from a device's screen. Errors are BadInput.
#pragma once

#include <map>

#include "device/roster/roster.h"

namespace meshtime {

/// As in `3f9a-61c0-7be2-d418-05ac-e977`: 80 bits of the key's digest, and a group that checks them.
std::string fingerprint_of(const PublicKey& key);
/// The same, from digits in either case and with any hyphens, spaces or colons.
std::string parse_fingerprint(std::string_view text);
/// Whether it begins like one, or is as long to within a slip of the hand.
bool resembles_fingerprint(std::string_view text);

/// By fingerprint.
using KnownKeys = std::map<std::string, PublicKey>;
/// Every key that a device has held.
KnownKeys keys_of(const Roster& roster);

}  // namespace meshtime
