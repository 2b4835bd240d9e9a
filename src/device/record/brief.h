// An entry for the air: without its terms and its stamps' bounds, which the receiver works out again.
#pragma once

#include <functional>

#include "device/record/packed.h"

namespace meshtime {

/// What an entry tells of the next one in its log.
struct Predecessor {
  Seq seq = 0;
  Digest hash{};
  std::uint32_t roster_version = 0;
  Answer answer;  ///< These two are of its last stamp.
  std::string label;
  std::vector<SharedBytes> parts;
};

Predecessor as_predecessor(const Entry& entry, const Digest& hash);

/// The start of a part's tag. A wrong match only makes the entry's signature fail.
using ShortTag = std::array<std::uint8_t, 3>;
inline ShortTag short_tag(const Tag& tag) { return Reader(tag).array<sizeof(ShortTag)>(); }

/// Leaves out what follows from `before`, if that is given and is the entry before, and names the parts that
/// are `known` by their tags. Absent if `read_brief` would not give the entry back, as for one of version 1.
std::optional<Bytes> write_brief(const Entry& entry, const Predecessor* before,
                                 const std::function<bool(std::size_t part)>& known, const Roster& roster);

/// Takes untrusted bytes. Absent if it needs `before` or a part, and lacks it; if the evidence gives no
/// answer; or if `roster` is older than the entry. The entry's signature tells whether all was filled in
/// rightly.
std::optional<Entry> read_brief(Reader& in, const LogId& log, const Predecessor* before,
                                const std::function<SharedBytes(const ShortTag&)>& find,
                                const Roster& roster);

}  // namespace meshtime
