// Takes old segments out of an archive, and puts them back.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

struct Retired {
  std::size_t segments = 0;
  std::uint64_t bytes = 0;
};

/// Retires the segments that were closed at least that long ago. Each is first given to `secure`, which
/// throws unless it has just read all of it back from somewhere else. May be cut short anywhere.
Retired retire(const Archive& archive, std::chrono::seconds age,
               const std::function<void(const archive::Segment&)>& secure);
/// The same, by a copy in that folder.
Retired retire_to(const Archive& archive, std::chrono::seconds age, const std::filesystem::path& folder);
/// Copies back those of the retired ones that reach into the span, and are in that folder. Throws BadInput
/// for one that is damaged.
Retired attach(const Archive& archive, const std::filesystem::path& from, Interval<MeshTime> span);

/// Says that another archive has just been seen to hold all that this one has retired.
void confirm_retired(const Archive& archive);
[[nodiscard]] bool is_retired_confirmed(const Archive& archive);

/// Those of the entries in retired segments.
archive::Places retired_places(const archive::Snapshot& files);
/// By its lists, retired ones included.
[[nodiscard]] bool holds_all(const Archive& archive, const archive::Places& places);

}  // namespace meshtime::inquiry
