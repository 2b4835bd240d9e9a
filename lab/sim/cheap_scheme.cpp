#include "lab/sim/cheap_scheme.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "common/base/random.h"

namespace meshtime::lab {
namespace {

/// Stretches a 128-bit hash so that every byte depends on it.
template <std::size_t Size>
std::array<std::uint8_t, Size> stretched(ByteView bytes, std::uint64_t salt) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  std::array<std::uint64_t, Size / 8> words{};
  for (std::size_t i = 0; i < words.size(); ++i)
    words[i] = mix((i % 2 == 0 ? hash.low64 : hash.high64) + salt + i);
  std::array<std::uint8_t, Size> out{};
  std::memcpy(out.data(), words.data(), Size);
  return out;
}

Signature tag(const PublicKey& key, ByteView message) {
  return stretched<64>(message, XXH3_64bits(key.data(), key.size()));
}

class CheapScheme final : public Scheme {
 public:
  [[nodiscard]] KeyPair key_from_seed(const std::array<std::uint8_t, 32>& seed) const override {
    return {seed, stretched<32>(seed, 1)};
  }
  [[nodiscard]] Signature sign(const KeyPair& key, ByteView message) const override {
    return tag(key.public_key, message);
  }
  [[nodiscard]] std::optional<SharedKey> agree(const KeyPair& own, const PublicKey& theirs) const override {
    const auto [low, high] = std::minmax(own.public_key, theirs);
    return stretched<sizeof(SharedKey)>(low, XXH3_64bits(high.data(), high.size()));
  }
  [[nodiscard]] std::uint64_t mac(const SharedKey& key, ByteView message) const override {
    return XXH3_64bits_withSeed(message.data(), message.size(), XXH3_64bits(key.data(), key.size()));
  }
  [[nodiscard]] bool verify(const PublicKey& key, ByteView message,
                            const Signature& signature) const override {
    return tag(key, message) == signature;
  }
  [[nodiscard]] Digest digest(ByteView bytes) const override { return stretched<32>(bytes, 0); }
};

}  // namespace

const Scheme& cheap_scheme() {
  static const CheapScheme scheme;
  return scheme;
}

}  // namespace meshtime::lab
