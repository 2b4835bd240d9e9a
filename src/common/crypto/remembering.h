// A scheme that checks each signed message once, however many times it meets it.
#pragma once

#include <atomic>
#include <vector>

#include "common/crypto/crypto.h"

namespace meshtime {

/// Gives the same results as `inner`, in 16 MB of fixed memory. One vote or claim turns up in the evidence of
/// many devices. Safe to share between threads.
class RememberingScheme final : public Scheme {
 public:
  explicit RememberingScheme(const Scheme& inner) : inner_(inner), slots_(kSlots) {}

  [[nodiscard]] KeyPair key_from_seed(const std::array<std::uint8_t, 32>& seed) const override {
    return inner_.key_from_seed(seed);
  }
  [[nodiscard]] Signature sign(const KeyPair& key, ByteView message) const override {
    return inner_.sign(key, message);
  }
  [[nodiscard]] Digest digest(ByteView bytes) const override { return inner_.digest(bytes); }
  [[nodiscard]] std::optional<SharedKey> agree(const KeyPair& own, const PublicKey& theirs) const override {
    return inner_.agree(own, theirs);
  }
  [[nodiscard]] std::uint64_t mac(const SharedKey& key, ByteView message) const override {
    return inner_.mac(key, message);
  }
  [[nodiscard]] bool verify(const PublicKey& key, ByteView message,
                            const Signature& signature) const override;

 private:
  static constexpr std::size_t kSlots = std::size_t{1} << 20U;
  static constexpr std::size_t kLongestMessage = 16 << 10;

  /// 128 bits of the digest of a key, signature and message that were found good.
  struct Slot {
    std::atomic<std::uint64_t> high;
    std::atomic<std::uint64_t> low;
  };

  const Scheme& inner_;
  mutable std::vector<Slot> slots_;
};

/// Ed25519 with SHA-256, remembering for the whole process.
const Scheme& remembering_ed25519();

}  // namespace meshtime
