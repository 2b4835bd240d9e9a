// Files that an archive keeps back, as retiring a segment must write before it frees anything. A full disk
// may refuse a new file, and room that is given back may go to somebody else, so each is written into where
// it is. See journal/archive/full-disks.md.
#pragma once

#include "archive/segment.h"

namespace meshtime::archive {

/// Enough to retire some of these, if the disk can spare it. It throws nothing.
void keep_reserve(const std::filesystem::path& folder, const Segments& segments);

/// Puts a file in place, whole and durably. `fill` writes about `bytes` into an empty one. If that fails, it
/// is given one from the reserve in `folder`, if there is any.
void write_with_reserve(const std::filesystem::path& folder, const std::filesystem::path& file,
                        std::uint64_t bytes, const std::function<void(const std::filesystem::path&)>& fill);
/// The same for these bytes. What is later added at the end of a file that `grows` finds room too.
void publish_with_reserve(const std::filesystem::path& folder, const std::filesystem::path& file,
                          ByteView bytes, bool grows = false);
/// The same for a small note, which leaves alone the room that retiring needs.
void publish_note(const std::filesystem::path& file, ByteView bytes);

}  // namespace meshtime::archive
