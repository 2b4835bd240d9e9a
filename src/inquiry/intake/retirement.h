// Takes old segments out of an archive, and puts them back.
#pragma once

#include "inquiry/archive.h"

namespace meshtime::inquiry {

/// Of a source.
inline constexpr const char* kLacksRetired = "it has retired records that this archive lacks";

struct Retired {
  std::size_t segments = 0;
  std::uint64_t bytes = 0;
};

/// Those that are here, and were closed at least that long ago.
archive::Segments old_segments(const archive::Snapshot& files, std::chrono::seconds age);
/// Retires the old segments, or `only` those of these names. Each is first given to `secure`, which throws
/// unless all of it has just been read back from somewhere else. May be cut short anywhere, as by `step`.
Retired retire(
    const Archive& archive, std::chrono::seconds age,
    const std::function<void(const archive::Segment&)>& secure, const std::set<std::string>* only = nullptr,
    const std::function<void()>& step = [] {});
/// The same, by a copy in that folder.
Retired retire_to(const Archive& archive, std::chrono::seconds age, const std::filesystem::path& folder);
/// Copies back those of the retired ones that reach into the span, and are in that folder. Throws BadInput
/// for one that is damaged.
Retired attach(const Archive& archive, const std::filesystem::path& from, Interval<MeshTime> span);

// A gateway and its outlet agree through these on what mirrors may have it retire.

void set_retention(const Archive& archive, std::optional<std::chrono::days> age);
std::optional<std::chrono::days> retention_of(const Archive& archive);
/// Says that a mirror has just read these segments back.
void release(const Archive& archive, const std::set<std::string>& names);
std::set<std::string> lately_released(const Archive& archive);

/// Says that another archive has just been seen to hold all that this one has retired.
void confirm_retired(const Archive& archive);
[[nodiscard]] bool is_retired_confirmed(const Archive& archive);

/// Those of the entries in retired segments.
archive::Places retired_places(const archive::Snapshot& files);
/// By its lists, retired ones included.
[[nodiscard]] bool holds_all(const Archive& archive, const archive::Places& places);

}  // namespace meshtime::inquiry
