// A frame that holds a neighbour's beacon as well as its sender's. See docs/radio.md.
#pragma once

#include "common/base/bytes.h"

namespace meshtime {

inline constexpr std::size_t kEnvelopeBytes = 3;
inline constexpr std::size_t kLongestEnclosed = 255;

struct Envelope {
  ByteView enclosed;  ///< Empty if there is none.
  ByteView own;
};

/// The sender's own beacon comes last, so that nobody knows all of it before the whole frame has been sent.
Bytes encode_envelope(const Envelope& envelope);
/// Anything that is no envelope is taken for a beacon alone.
Envelope open_envelope(ByteView body);

}  // namespace meshtime
