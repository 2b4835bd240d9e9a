// Private keys as files, and public keys as text. Errors are BadInput.
#pragma once

#include <filesystem>
#include <string_view>

#include "common/crypto/crypto.h"

namespace meshtime {

/// From the system's random source.
KeyPair generate_key();

/// Mode 0600. Never replaces a file.
void write_key(const std::filesystem::path& file, const KeyPair& key);
/// Refuses a file that other users may read or write.
KeyPair read_key(const std::filesystem::path& file);

/// Whether it is a possible Ed25519 public key.
bool is_public_key(const PublicKey& key);
/// 64 hexadecimal digits, in either case, that are a possible Ed25519 public key.
PublicKey parse_public_key(std::string_view text);

}  // namespace meshtime
