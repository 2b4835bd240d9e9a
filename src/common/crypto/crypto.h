// Digests and signatures, from libsodium.
#pragma once

#include <array>
#include <cstdint>

#include "common/base/bytes.h"

namespace meshtime {

using Digest = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;

/// An Ed25519 seed with its public key.
struct KeyPair {
  std::array<std::uint8_t, 32> seed{};
  PublicKey public_key{};
};

Digest sha256(ByteView bytes);

/// Stateless and safe to share between threads. The simulator may supply a cheaper scheme of the same sizes.
class Scheme {
 public:
  virtual ~Scheme() = default;
  [[nodiscard]] virtual KeyPair key_from_seed(const std::array<std::uint8_t, 32>& seed) const = 0;
  [[nodiscard]] virtual Signature sign(const KeyPair& key, ByteView message) const = 0;
  [[nodiscard]] virtual bool verify(const PublicKey& key, ByteView message,
                                    const Signature& signature) const = 0;
  [[nodiscard]] virtual Digest digest(ByteView bytes) const = 0;
};

/// Ed25519 with SHA-256.
const Scheme& ed25519();

}  // namespace meshtime
