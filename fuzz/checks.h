// What the parsers are held to.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"
#include "common/base/error.h"

namespace meshtime::fuzz {

/// A format with one encoding must give back the bytes that it took.
inline void ensure_same(ByteView again, ByteView input) {
  ensure(std::equal(again.begin(), again.end(), input.begin(), input.end()), "a value has one encoding");
}

/// Any other exception ends the run.
template <class Read>
void allowing_refusal(Read read) {
  try {
    read();
  } catch (const BadInput&) {
    return;
  } catch (const NotProven&) {
    return;
  }
}

}  // namespace meshtime::fuzz
