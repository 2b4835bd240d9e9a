// Takes old segments out of an archive, and puts them back. A retired segment leaves its list and the time
// that it spans, so every question about that time is told what is outstanding.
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

/// The time that a retired segment's entries bear on.
Interval<MeshTime> time_of(const archive::Segment& retired);
/// No span can be sure that they are not in it.
std::uint64_t undated_in(const archive::Segment& retired);
/// The hull of that over those with any of the device's logs. Absent if there are none.
std::optional<Interval<MeshTime>> time_retired(const Archive& archive, DeviceId device);
std::vector<Finding> findings_on_retired(const Archive& archive, Volume& volume, DeviceId device);

}  // namespace meshtime::inquiry
