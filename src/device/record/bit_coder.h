// A binary range coder. It writes fields or reads them, so that one function states a layout for both.
#pragma once

#include <optional>
#include <span>

#include "common/base/codec.h"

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

/// How often a flag has lately been set.
struct Odds {
  std::uint8_t in_256 = 128;
};
inline constexpr Odds kSeldom{16}, kMostly{240};

/// How many bits a field's numbers have lately had.
struct Scale {
  static constexpr int kPartsOfABit = 16;

  constexpr Scale() = default;
  explicit constexpr Scale(int bits) : parts(static_cast<std::int16_t>(bits * kPartsOfABit)) {}
  std::int16_t parts = 0;
};

/// Each call takes the value to write, and returns that or the one that it read. What the odds or the scale
/// expected takes little room, and they learn from it. So both ends must begin with the same.
class BitCoder {
 public:
  BitCoder() = default;
  /// Reads untrusted bytes.
  explicit BitCoder(ByteView bytes);

  std::uint64_t bits(std::uint64_t value, unsigned count);
  bool flag(bool set, Odds& odds);
  /// For a field that is too rare to learn from.
  bool flag(bool set, const Odds& odds = {}) { return choose(set, odds.in_256); }
  template <class Number>
  Number natural(Number value, int bits, std::uint64_t most) {
    Scale scale(bits);
    const std::uint64_t number = coded(static_cast<std::uint64_t>(value), scale);
    return static_cast<Number>(require(number <= most) ? number : 0);
  }
  /// As its distance from a guess that both ends can make.
  std::int64_t step(std::int64_t value, std::int64_t guess, Scale& scale);
  std::size_t count(std::size_t value, std::size_t guess, Scale& scale, std::size_t most);
  void raw(std::span<std::uint8_t> bytes);
  void sized(Bytes& bytes, int bits, std::size_t most);

  /// Once this is given false, the coder is not `ok`.
  bool require(bool holds) { return (sound_ = sound_ && holds); }
  [[nodiscard]] bool ok() const { return sound_; }
  [[nodiscard]] bool is_reading() const { return in_.has_value(); }
  /// A reader has taken just what was written.
  [[nodiscard]] bool done() const { return sound_ && padding_ == kPadding; }
  /// Ends the writing. Nothing may follow the bytes in what a reader is given.
  Bytes take();

 private:
  /// The zeros that a reader adds to the bytes.
  static constexpr int kPadding = 3;

  bool choose(bool set, unsigned in_256);
  std::uint64_t coded(std::uint64_t value, Scale& scale);
  void narrow(std::uint32_t start, std::uint32_t size);
  void shift();

  Bytes out_;
  std::optional<Reader> in_;
  /// A writer's lower end of the range, or how far above that a reader's bytes lie.
  std::uint32_t low_ = 0;
  std::uint32_t range_ = ~0U;
  int padding_ = 0;
  bool sound_ = true;
};

}  // namespace meshtime
