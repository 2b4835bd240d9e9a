#include "common/crypto/crypto.h"

#include <sodium.h>

#include <algorithm>

#include "common/base/error.h"

namespace meshtime {
namespace {

using SodiumSecret = std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES>;

class Ed25519 final : public Scheme {
 public:
  Ed25519() { ensure(sodium_init() >= 0, "libsodium starts"); }

  [[nodiscard]] KeyPair key_from_seed(const std::array<std::uint8_t, 32>& seed) const override {
    KeyPair key{.seed = seed};
    SodiumSecret secret{};
    crypto_sign_seed_keypair(key.public_key.data(), secret.data(), seed.data());
    sodium_memzero(secret.data(), secret.size());
    return key;
  }

  [[nodiscard]] Signature sign(const KeyPair& key, ByteView message) const override {
    // libsodium's secret key is the seed followed by the public key.
    SodiumSecret secret{};
    std::copy(key.public_key.begin(), key.public_key.end(),
              std::copy(key.seed.begin(), key.seed.end(), secret.begin()));
    Signature signature{};
    crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), secret.data());
    sodium_memzero(secret.data(), secret.size());
    return signature;
  }

  [[nodiscard]] bool verify(const PublicKey& key, ByteView message,
                            const Signature& signature) const override {
    return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), key.data()) == 0;
  }

  [[nodiscard]] Digest digest(ByteView bytes) const override { return sha256(bytes); }
};

}  // namespace

Digest sha256(ByteView bytes) {
  Digest digest{};
  crypto_hash_sha256(digest.data(), bytes.data(), bytes.size());
  return digest;
}

const Scheme& ed25519() {
  static const Ed25519 scheme;
  return scheme;
}

}  // namespace meshtime
