// The names of timescales as bytes and as text.
#pragma once

#include "common/base/codec.h"
#include "common/base/ids.h"

namespace meshtime {

inline void write_name(Writer& out, Name name) {
  out.word(name.high);
  out.word(name.low);
}

inline Name read_name(Reader& in) { return {in.word<std::uint64_t>(), in.word<std::uint64_t>()}; }

inline Name name_from(ByteView digest) {
  Reader in(digest);
  return read_name(in);
}

/// 32 digits, or the 16 of a group of 0.4 or earlier.
inline std::string to_hex(Name name) { return to_hex(name.high) + (name.low != 0 ? to_hex(name.low) : ""); }

}  // namespace meshtime
