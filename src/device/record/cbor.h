// Deterministic CBOR, one item at a time, on libcbor's encoders and stream decoder. Nothing is allocated for
// a length that the input only claims.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "common/base/bytes.h"

namespace meshtime {

class CborWriter {
 public:
  CborWriter& natural(std::uint64_t value);
  CborWriter& integer(std::int64_t value);
  CborWriter& bytes(ByteView value);
  CborWriter& text(std::string_view value);
  CborWriter& boolean(bool value);
  CborWriter& null();
  CborWriter& array(std::size_t size);
  CborWriter& map(std::size_t size);
  CborWriter& tag(std::uint64_t value);

  void reserve(std::size_t size) { out_.reserve(size); }
  Bytes take() { return std::move(out_); }

 private:
  CborWriter& append(ByteView bytes);

  Bytes out_;
};

/// For hosts. Each call takes one item of the named type, or throws NotProven. It does not insist on shortest
/// encodings: callers encode what they read again, and compare.
class CborReader {
 public:
  explicit CborReader(ByteView bytes) : rest_(bytes) {}

  std::uint64_t natural(std::uint64_t most = ~0ULL);
  std::int64_t integer();
  ByteView bytes();
  ByteView text();
  bool boolean();
  /// Takes a null if one is next.
  bool take_null();
  std::size_t array(std::size_t least, std::size_t most);
  std::size_t map(std::size_t most);
  /// Takes this text, as a key of a map.
  CborReader& key(std::string_view name);

  template <std::size_t N>
  std::array<std::uint8_t, N> fixed() {
    const ByteView value = bytes();
    require(value.size() == N, "a byte string has the wrong length");
    std::array<std::uint8_t, N> out{};
    std::copy(value.begin(), value.end(), out.begin());
    return out;
  }

  static void require(bool holds, std::string_view problem);

 private:
  struct Item;
  Item next();

  ByteView rest_;
};

}  // namespace meshtime
