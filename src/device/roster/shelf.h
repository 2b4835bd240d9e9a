// Where a roster keeps the bytes of the updates that it takes.
#pragma once

#include "common/base/bytes.h"

namespace meshtime {

/// Firmware keeps them in flash that can be read in place. A roster with no shelf keeps them on the heap.
class RosterShelf {
 public:
  virtual ~RosterShelf() = default;
  /// Gets only sound updates. Returns a copy that outlives every roster, or nothing if it has no room.
  virtual ByteView keep(ByteView updates) = 0;
};

}  // namespace meshtime
