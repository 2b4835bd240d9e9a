// Digests and signatures, from libsodium.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/bytes.h"

namespace meshtime {

using Digest = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;

using SharedKey = std::array<std::uint8_t, 16>;

/// An Ed25519 seed with its public key.
struct KeyPair {
  std::array<std::uint8_t, 32> seed{};
  PublicKey public_key{};
};

Digest sha256(ByteView bytes);
/// The bytes that this thread has given to `sha256`, at least one block of 64 for each call.
std::uint64_t sha256_work();

/// Stateless and safe to share between threads. The simulator may supply a cheaper scheme of the same sizes.
class Scheme {
 public:
  virtual ~Scheme() = default;
  [[nodiscard]] virtual KeyPair key_from_seed(const std::array<std::uint8_t, 32>& seed) const = 0;
  [[nodiscard]] virtual Signature sign(const KeyPair& key, ByteView message) const = 0;
  [[nodiscard]] virtual bool verify(const PublicKey& key, ByteView message,
                                    const Signature& signature) const = 0;
  [[nodiscard]] virtual Digest digest(ByteView bytes) const = 0;
  /// A secret that only the holders of the two keys can work out. Absent if `theirs` is no valid key.
  [[nodiscard]] virtual std::optional<SharedKey> agree(const KeyPair& own, const PublicKey& theirs) const = 0;
  [[nodiscard]] virtual std::uint64_t mac(const SharedKey& key, ByteView message) const = 0;
};

/// Ed25519, SHA-256, X25519 and SipHash-2-4.
const Scheme& ed25519();

}  // namespace meshtime
