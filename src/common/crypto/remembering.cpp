#include "common/crypto/remembering.h"

#include "common/base/codec.h"

namespace meshtime {

bool RememberingScheme::verify(const PublicKey& key, ByteView message, const Signature& signature) const {
  if (message.size() > kLongestMessage) return inner_.verify(key, message, signature);
  Writer all;
  all.reserve(key.size() + signature.size() + message.size());
  all.raw(key);
  all.raw(signature);
  all.raw(message);
  const Digest print = inner_.digest(all.view());
  Reader words(print);
  Slot& slot = slots_[words.word<std::uint64_t>() % kSlots];
  const auto high = words.word<std::uint64_t>();
  const auto low = words.word<std::uint64_t>();
  if (slot.high.load(std::memory_order_relaxed) == high && slot.low.load(std::memory_order_relaxed) == low)
    return true;
  if (!inner_.verify(key, message, signature)) return false;
  slot.high.store(high, std::memory_order_relaxed);
  slot.low.store(low, std::memory_order_relaxed);
  return true;
}

const Scheme& remembering_ed25519() {
  static const RememberingScheme scheme(ed25519());
  return scheme;
}

}  // namespace meshtime
