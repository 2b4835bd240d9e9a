// An accusation as the body of a note in its accuser's journal.
#pragma once

#include <optional>

#include "common/base/time.h"
#include "device/timekeeper/report.h"

namespace meshtime {

struct LoggedAccusation {
  Accusation accusation;
  std::optional<Interval<MeshTime>> when;  ///< The accuser's interval then; absent if it was unsynchronized.
};

Bytes encode_accusation(const LoggedAccusation& logged);
std::optional<LoggedAccusation> decode_accusation(ByteView body);

}  // namespace meshtime
