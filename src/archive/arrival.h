// The order in which things reached an archive. It outlasts closing and merging.
#pragma once

#include <string>

#include "archive/pack.h"

namespace meshtime::archive {

/// A place in one archive's order of arrival. The default is its beginning.
struct Cursor {
  std::uint64_t count = 0;  ///< Of the items that came before it.
  /// Drawn by whoever added the last of those. An archive that is restored from a backup gives out the same
  /// counts again, and this tells them apart.
  std::uint64_t salt = 0;

  friend bool operator==(const Cursor&, const Cursor&) = default;
};

std::string to_string(const Cursor& cursor);
std::optional<Cursor> parse_cursor(std::string_view text);

inline constexpr std::uint64_t kMostSaltOfRepeats = UINT32_MAX;

struct Arrival {
  Cursor cursor;  ///< Just after it.
  /// An entry's whole key. Of any other item, only as much as names its place.
  Bytes key;

  [[nodiscard]] LogId log() const { return log_in(key); }
  /// The place in that log that it bears on, if any.
  [[nodiscard]] std::optional<Seq> place() const;
  [[nodiscard]] bool is_entry() const;
  /// See `Store::repeat`.
  [[nodiscard]] bool is_repeat() const { return cursor.salt <= kMostSaltOfRepeats; }
};

Arrival arrival_of(const Item& item, Cursor cursor);

/// They must be consecutive.
Bytes encode_arrivals(std::span<const Arrival> arrivals);
/// Takes untrusted bytes. Empty if they are malformed.
std::vector<Arrival> decode_arrivals(ByteView bytes);

}  // namespace meshtime::archive
