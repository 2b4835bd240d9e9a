// Writes fields as bits, or reads them, so that one function states a layout for both.
#pragma once

#include <optional>
#include <span>

#include "common/base/codec.h"
#include "device/wire/bits.h"

namespace meshtime {

/// Sums wrap, so that any numbers at all come back exactly.
constexpr std::int64_t wrapped_sum(std::int64_t a, std::int64_t b) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(a) + static_cast<std::uint64_t>(b));
}
constexpr std::int64_t wrapped_difference(std::int64_t a, std::int64_t b) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(a) - static_cast<std::uint64_t>(b));
}

constexpr std::int64_t unfolded(std::uint64_t zigzag) {
  return static_cast<std::int64_t>((zigzag >> 1U) ^ (0 - (zigzag & 1U)));
}
/// A zigzag varint of any size.
inline std::int64_t read_wrapped(Reader& in) { return unfolded(in.varint()); }

/// Each call takes the value to write, and returns that or the one that it read. A number under 2^`order`
/// takes `order` + 1 bits, and each doubling little more than one more.
class BitCoder {
 public:
  BitCoder() = default;
  /// Reads untrusted bytes.
  explicit BitCoder(ByteView bytes) : in_(bytes) {}

  std::uint64_t bits(std::uint64_t value, unsigned count);
  bool flag(bool set) { return bits(set ? 1 : 0, 1) != 0; }
  template <class Number>
  Number natural(Number value, unsigned order, std::uint64_t most) {
    return static_cast<Number>(bounded(static_cast<std::uint64_t>(value), order, most));
  }
  /// As its distance from a guess that both ends can make.
  std::int64_t step(std::int64_t value, std::int64_t guess, unsigned order);
  void raw(std::span<std::uint8_t> bytes);
  void sized(Bytes& bytes, unsigned order, std::size_t most);

  /// Once this is given false, the coder is not `ok`.
  bool require(bool holds) { return (sound_ = sound_ && holds); }
  [[nodiscard]] bool ok() const { return sound_ && (!in_ || in_->ok()); }
  [[nodiscard]] bool is_reading() const { return in_.has_value(); }
  /// What was written, padded to a whole byte.
  Bytes take() { return out_.take(); }
  /// Moves a reader past the bytes that were read, or fails it.
  void finish(Reader& in) const;

 private:
  std::uint64_t bounded(std::uint64_t value, unsigned order, std::uint64_t most);

  BitWriter out_;
  std::optional<BitReader> in_;
  bool sound_ = true;
};

}  // namespace meshtime
