// The links that a start had before its first trail. A stamp of that time may rest on a neighbour that is
// gone by then, and nothing else would tie the two.
#pragma once

#include "device/evidence/trail.h"

namespace meshtime {

class EarlyLinks {
 public:
  /// Takes its links of the moment. Gives the trail to save in case it loses its power, if that has changed.
  std::optional<Bytes> note(Trail now);
  /// Gives the trail to sign before this one, if this lacks any of its links, and forgets it.
  std::optional<Bytes> end_with(const Trail& first);

 private:
  Trail kept_;
  std::size_t count_ = 0;  ///< Of the links that it had at once, up to the two that a trace needs.
};

}  // namespace meshtime
