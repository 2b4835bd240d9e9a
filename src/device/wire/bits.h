// Fields that are not whole bytes, highest bit first.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "common/base/bytes.h"

namespace meshtime {

constexpr std::uint64_t low_bits(std::uint64_t value, unsigned count) {
  return count >= 64 ? value : value & ((std::uint64_t{1} << count) - 1);
}

/// The number nearest to `guess` that has these low bits. Wraps round, so any input is safe.
constexpr std::int64_t nearest_with(std::uint64_t low, unsigned count, std::int64_t guess) {
  const std::uint64_t half = low_bits(~std::uint64_t{0}, count) / 2 + 1;
  const std::uint64_t first = static_cast<std::uint64_t>(guess) - half;
  return static_cast<std::int64_t>(first + low_bits(low - first, count));
}

/// How many low bits `nearest_with` needs when its guess is this far out.
constexpr unsigned bits_to_bridge(std::int64_t miss) {
  return static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(miss < 0 ? -miss : miss))) + 1;
}

/// Changes a field that has been written.
inline void overwrite_bits(Bytes& bytes, std::size_t at, std::uint64_t value, unsigned count) {
  for (; count-- > 0; ++at) {
    const unsigned mask = 0x80U >> at % 8;
    bytes[at / 8] = static_cast<std::uint8_t>((bytes[at / 8] & ~mask) | ((value >> count & 1U) * mask));
  }
}

class BitWriter {
 public:
  void bits(std::uint64_t value, unsigned count) {
    while (count > 0) {
      if (free_ == 0) {
        bytes_.push_back(0);
        free_ = 8;
      }
      const unsigned now = std::min(count, free_);
      count -= now;
      free_ -= now;
      bytes_.back() |= static_cast<std::uint8_t>(low_bits(value >> count, now) << free_);
    }
  }
  /// Returns `set`, so that what it announces can follow under an `if`.
  bool flag(bool set) {
    bits(set ? 1 : 0, 1);
    return set;
  }
  /// Exp-Golomb: a value under 2^order takes order + 1 bits, and each doubling two more. At most 2^62.
  void natural(std::int64_t value, unsigned order) {
    const std::uint64_t raised = static_cast<std::uint64_t>(value) + (std::uint64_t{1} << order);
    const auto length = static_cast<unsigned>(std::bit_width(raised));
    bits(0, length - order - 1);
    bits(raised, length);
  }
  /// Within 2^61 of zero.
  void integer(std::int64_t value, unsigned order) { natural(value < 0 ? -2 * value - 1 : 2 * value, order); }
  void append(const BitWriter& other) {
    for (std::size_t n = 0; n < other.bytes_.size(); ++n) {
      const unsigned unused = n + 1 == other.bytes_.size() ? other.free_ : 0;
      bits(other.bytes_[n] >> unused, 8 - unused);
    }
  }

  void reserve(std::size_t bytes) { bytes_.reserve(bytes); }
  [[nodiscard]] std::size_t size() const { return 8 * bytes_.size() - free_; }
  /// Padded with zeros to a whole byte.
  Bytes take() { return std::move(bytes_); }

 private:
  Bytes bytes_;
  unsigned free_ = 0;  ///< In the last byte.
};

/// Reads untrusted bits. After a short or overlong field, `ok()` is false and every read gives zero.
class BitReader {
 public:
  explicit BitReader(ByteView bytes, std::size_t from = 0) : bytes_(bytes), at_(from) {}

  std::uint64_t bits(unsigned count) {
    if (!ok_ || at_ + count > 8 * bytes_.size()) return fail();
    std::uint64_t value = 0;
    while (count > 0) {
      const auto left = static_cast<unsigned>(8 - at_ % 8);
      const unsigned now = std::min(count, left);
      value = value << now | low_bits(bytes_[at_ / 8] >> (left - now), now);
      at_ += now;
      count -= now;
    }
    return value;
  }
  bool flag() { return bits(1) != 0; }
  /// Under 2^63.
  std::int64_t natural(unsigned order) {
    unsigned length = order;
    while (!flag()) {
      if (++length > 62 || !ok_) return static_cast<std::int64_t>(fail());
    }
    return static_cast<std::int64_t>((std::uint64_t{1} << length | bits(length)) -
                                     (std::uint64_t{1} << order));
  }
  std::int64_t integer(unsigned order) {
    const std::int64_t folded = natural(order);
    return folded % 2 == 0 ? folded / 2 : -(folded / 2) - 1;
  }

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] std::size_t position() const { return at_; }

 private:
  std::uint64_t fail() {
    ok_ = false;
    return 0;
  }

  ByteView bytes_;
  std::size_t at_;
  bool ok_ = true;
};

}  // namespace meshtime
