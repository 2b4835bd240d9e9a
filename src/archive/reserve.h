// Room that an archive keeps back, as retiring a segment must write before it frees anything.
#pragma once

#include "archive/segment.h"

namespace meshtime::archive {

/// Enough to retire any of these, if the disk can spare it. It throws nothing.
void keep_reserve(const std::filesystem::path& folder, const Segments& segments);
/// If `write` fails, it gets up to that many bytes of the reserve, and one more try.
void with_reserve(const std::filesystem::path& folder, std::uint64_t bytes,
                  const std::function<void()>& write);

}  // namespace meshtime::archive
