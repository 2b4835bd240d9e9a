// How far a mirror has got with each gateway, and where that was.
#pragma once

#include <map>

#include "inquiry/archive.h"

namespace meshtime::mirror {

struct Bookmark {
  archive::Cursor cursor;
  std::string address;

  friend bool operator==(const Bookmark&, const Bookmark&) = default;
};
using Bookmarks = std::map<DeviceId, Bookmark>;

/// Changes whenever the archive is found to have lost something.
std::uint64_t scars_of(const inquiry::Archive& archive);

/// Their cursors go back to the beginning if the archive has since lost something, or been restored.
Bookmarks read_bookmarks(const inquiry::Archive& archive);
/// All that they have passed must be durable in it, and have come since it had those `scars`.
void save_bookmarks(const inquiry::Archive& archive, std::uint64_t scars, const Bookmarks& bookmarks);

}  // namespace meshtime::mirror
