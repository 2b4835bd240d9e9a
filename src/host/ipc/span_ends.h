#pragma once

#include "host/ipc/protocol.h"

namespace meshtime::ipc {

/// Two events of one batch stamp a span if they are of the same file, and name different instants.
inline bool are_ends_of_a_span(const Event& one, const Event& other) {
  return one.at && other.at && !one.at_call && !other.at_call && one.at != other.at &&
         one.data == other.data && (one.data || one.digest == other.digest);
}

}  // namespace meshtime::ipc
