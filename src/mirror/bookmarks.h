// How far a mirror has got with each gateway, and where that was.
#pragma once

#include <map>

#include "inquiry/archive.h"

namespace meshtime::mirror {

/// In the list of sources, with its number after that.
inline constexpr std::string_view kGatewaySource = "the archive of gateway ";

/// A stretch of a gateway's order of arrival that did not come whole, and is asked for again.
struct Gap {
  archive::Cursor after;
  std::uint64_t end = 0;

  friend bool operator==(const Gap&, const Gap&) = default;
};

/// Gaps that touch are joined, as are any past a few dozen.
void add_gap(std::vector<Gap>& gaps, const Gap& gap);

/// The mirror has all that came before its cursor, but for its gaps.
struct Bookmark {
  archive::Cursor cursor;
  std::string address;
  std::vector<Gap> gaps;

  friend bool operator==(const Bookmark&, const Bookmark&) = default;
};
using Bookmarks = std::map<DeviceId, Bookmark>;

/// Changes whenever the archive is found to have lost something.
std::uint64_t scars_of(const archive::Snapshot& files);

/// The first call notes that for good, as its bookmarks will no longer show it.
bool was_begun_by_0_5(const inquiry::Archive& archive);
/// Their cursors go back to the beginning if the archive has since lost something, or been restored.
Bookmarks read_bookmarks(const inquiry::Archive& archive);
/// All that they have passed must be durable in it before `own`, and have come since it had those `scars`.
void save_bookmarks(const inquiry::Archive& archive, archive::Cursor own, std::uint64_t scars,
                    const Bookmarks& bookmarks);

}  // namespace meshtime::mirror
