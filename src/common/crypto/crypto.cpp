#include "common/crypto/crypto.h"

#include <sodium.h>

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/error.h"
#include "common/crypto/fast_hash.h"

namespace meshtime {
namespace {

Digest (*faster_sha256)(ByteView) = nullptr;

using SodiumSecret = std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES>;

thread_local std::uint64_t hashed_bytes = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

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

  [[nodiscard]] std::optional<SharedKey> agree(const KeyPair& own, const PublicKey& theirs) const override {
    // libsodium derives the X25519 secret from the seed, which is the first half of its secret key.
    std::array<std::uint8_t, crypto_scalarmult_BYTES> secret{};
    std::array<std::uint8_t, crypto_scalarmult_BYTES> point{};
    std::array<std::uint8_t, crypto_scalarmult_BYTES> shared{};
    SodiumSecret signing{};
    std::copy(own.seed.begin(), own.seed.end(), signing.begin());
    const bool valid = crypto_sign_ed25519_pk_to_curve25519(point.data(), theirs.data()) == 0 &&
                       crypto_sign_ed25519_sk_to_curve25519(secret.data(), signing.data()) == 0 &&
                       crypto_scalarmult(shared.data(), secret.data(), point.data()) == 0;
    // A key and its negative give the same point, so the digest covers both devices' keys, the lower first.
    const auto& [lower, higher] = std::minmax(own.public_key, theirs);
    std::array<std::uint8_t, sizeof(shared) + 2 * sizeof(PublicKey)> material{};
    std::ranges::copy(higher, std::ranges::copy(lower, std::ranges::copy(shared, material.begin()).out).out);
    const Digest digest = sha256(material);
    sodium_memzero(material.data(), material.size());
    sodium_memzero(signing.data(), signing.size());
    sodium_memzero(secret.data(), secret.size());
    sodium_memzero(shared.data(), shared.size());
    return valid ? std::optional(Reader(digest).array<sizeof(SharedKey)>()) : std::nullopt;
  }

  [[nodiscard]] std::uint64_t mac(const SharedKey& key, ByteView message) const override {
    std::array<std::uint8_t, crypto_shorthash_siphash24_BYTES> tag{};
    crypto_shorthash_siphash24(tag.data(), message.data(), message.size(), key.data());
    return Reader(tag).word<std::uint64_t>();
  }
};

}  // namespace

std::uint64_t sha256_work() { return hashed_bytes; }

void use_sha256(Digest (*hash)(ByteView)) { faster_sha256 = hash; }

Digest sha256(ByteView bytes) {
  hashed_bytes += std::max<std::size_t>(bytes.size(), 64);
  if (faster_sha256 != nullptr) return faster_sha256(bytes);
  Digest digest{};
  crypto_hash_sha256(digest.data(), bytes.data(), bytes.size());
  return digest;
}

const Scheme& ed25519() {
  static const Ed25519 scheme;
  return scheme;
}

}  // namespace meshtime
