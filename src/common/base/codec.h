// The field encodings of radio messages and evidence: LEB128, zigzag and big-endian words.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "common/base/bytes.h"

namespace meshtime {

class Writer {
 public:
  void byte(std::uint8_t value) { bytes_.push_back(value); }

  void varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7U) byte(static_cast<std::uint8_t>(value | 0x80U));
    byte(static_cast<std::uint8_t>(value));
  }

  /// A varint of a signed number that is not negative.
  void natural(std::int64_t value) { varint(static_cast<std::uint64_t>(value)); }

  void zigzag(std::int64_t value) {
    varint((static_cast<std::uint64_t>(value) << 1U) ^ (value < 0 ? ~0ULL : 0ULL));
  }

  /// Big-endian, so that store keys sort by value.
  template <class Unsigned>
  void word(Unsigned value) {
    for (std::size_t i = sizeof(Unsigned); i-- > 0;) byte(static_cast<std::uint8_t>(value >> (8 * i)));
  }

  void raw(ByteView bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }

  /// A varint length, then the bytes.
  void sized(ByteView bytes) {
    varint(bytes.size());
    raw(bytes);
  }

  void reserve(std::size_t size) { bytes_.reserve(size); }
  [[nodiscard]] ByteView view() const { return bytes_; }
  Bytes take() { return std::move(bytes_); }

 private:
  Bytes bytes_;
};

/// Reads untrusted bytes. After a short or out-of-range field, `ok()` is false and every read gives zero.
class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  std::uint8_t byte() {
    const ByteView one = raw(1);
    return one.empty() ? 0 : one[0];
  }

  /// Only the shortest encoding is accepted.
  std::uint64_t varint(std::uint64_t most = ~0ULL) {
    std::uint64_t value = 0;
    for (std::size_t i = 0; i < rest_.size() && i < 10; ++i) {
      const std::uint64_t next = rest_[i];
      value |= (next & 0x7FU) << (7 * i);
      if (next >= 0x80) continue;
      if ((next == 0 && i > 0) || (i == 9 && next > 1) || value > most) break;
      rest_ = rest_.subspan(i + 1);
      return value;
    }
    fail();
    return 0;
  }

  /// A varint in 0..most, as a signed number.
  std::int64_t natural(std::int64_t most) {
    return static_cast<std::int64_t>(varint(static_cast<std::uint64_t>(most)));
  }

  /// A zigzag varint in -most..most.
  std::int64_t zigzag(std::int64_t most) {
    const std::uint64_t value = varint(2 * static_cast<std::uint64_t>(most));
    return static_cast<std::int64_t>((value >> 1U) ^ (0 - (value & 1U)));
  }

  template <class Unsigned>
  Unsigned word() {
    static_assert(sizeof(Unsigned) <= sizeof(std::uint64_t));
    std::uint64_t value = 0;
    for (const std::uint8_t next : raw(sizeof(Unsigned))) value = (value << 8U) | next;
    return static_cast<Unsigned>(value);
  }

  ByteView raw(std::size_t size) {
    if (size > rest_.size()) {
      fail();
      return {};
    }
    const ByteView taken = rest_.first(size);
    rest_ = rest_.subspan(size);
    return taken;
  }

  ByteView sized() { return raw(varint(rest_.size())); }

  template <std::size_t N>
  std::array<std::uint8_t, N> array() {
    std::array<std::uint8_t, N> out{};
    const ByteView taken = raw(N);
    std::copy(taken.begin(), taken.end(), out.begin());
    return out;
  }

  void fail() {
    ok_ = false;
    rest_ = {};
  }
  [[nodiscard]] bool ok() const { return ok_; }
  /// Every byte was read, and every field was sound.
  [[nodiscard]] bool done() const { return ok_ && rest_.empty(); }
  [[nodiscard]] ByteView rest() const { return rest_; }

 private:
  ByteView rest_;
  bool ok_ = true;
};

}  // namespace meshtime
