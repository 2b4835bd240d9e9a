// An entry for the air: without its terms and its stamps' bounds, which a neighbour works out again.
#pragma once

#include <optional>
#include <vector>

#include "device/record/packed.h"

namespace meshtime {

/// What the sender expects the receiver to know already.
struct Omitted {
  bool boot = false;
  bool previous = false;
  std::uint16_t parts = 0;  ///< Bit N: part N is named by its tag, not carried.
};

/// Absent if `complete` would not give the entry back, as for one of version 1. Send the packed form then.
std::optional<Bytes> write_brief(const Entry& entry, const Omitted& omitted, const Roster& roster);

struct Brief {
  /// The caller fills in what was omitted: `log.boot`, `previous`, and the parts that are null.
  Entry entry;
  Omitted omitted;
  std::vector<Tag> tags;  ///< For each part; zeros for one that was carried.
};

/// Takes untrusted bytes, and checks their form alone.
std::optional<Brief> read_brief(ByteView bytes, DeviceId issuer);

/// Adds the terms and the bounds. Absent if a part is missing, the evidence gives no answer, or `roster` is
/// older than the entry. The entry's signature then tells whether everything was filled in rightly.
std::optional<Entry> complete(Brief brief, const Roster& roster);

}  // namespace meshtime
