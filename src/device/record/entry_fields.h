// Fields that the packed and the brief form of an entry write in the same way.
#pragma once

#include "device/record/entry.h"

namespace meshtime {

/// Sums wrap, so that any times at all come back exactly.
constexpr Nanos wrapped_sum(Nanos a, Nanos b) {
  return static_cast<Nanos>(static_cast<std::uint64_t>(a) + static_cast<std::uint64_t>(b));
}
constexpr Nanos wrapped_difference(Nanos a, Nanos b) {
  return static_cast<Nanos>(static_cast<std::uint64_t>(a) - static_cast<std::uint64_t>(b));
}

/// A zigzag varint of any size.
Nanos read_wrapped(Reader& in);

void write_follows_and_notes(Writer& out, const Entry& entry);
void read_follows_and_notes(Reader& in, Entry& entry);

std::vector<std::uint8_t> read_part_indexes(Reader& in, std::size_t part_count);
std::string read_label(Reader& in);

}  // namespace meshtime
