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

/// By this host's date, in POSIX seconds.
std::int64_t date_now();
/// Whether it is here, and both its closing and its last stamps are that long before `now_s`.
bool is_old(const archive::Segment& segment, std::chrono::seconds age, std::int64_t now_s = date_now());

struct Retiring {
  std::chrono::seconds age{};
  /// Throws unless all of the segment has just been read back from somewhere else.
  std::function<void(const archive::Segment&)> secure;
  std::function<bool(const archive::Segment&)> is_meant = [](const archive::Segment&) { return true; };
  std::filesystem::path shelf;
  std::function<void()> step = [] {};
};
/// Retires the old segments. May be cut short anywhere, as by `step`.
Retired retire(const Archive& archive, const Retiring& how);
/// The same, by a copy in that folder.
Retired retire_to(const Archive& archive, std::chrono::seconds age, const std::filesystem::path& folder);
/// Copies back those of the retired ones that reach into the span, and are in that folder. Of one that is
/// damaged it saves the sound rows, and in the end throws NotProven.
Retired attach(const Archive& archive, const std::filesystem::path& from, Interval<MeshTime> span);

/// Those of the entries in retired segments.
archive::Places retired_places(const archive::Snapshot& files);
/// It bears on all times, so the archive repeats it when its segment is retired.
bool outlasts_retiring(const Entry& entry);
/// Drops those of a source's packs that the archive has retired, and can read back from where they went.
void drop_shelved(const Archive& archive, std::vector<archive::Items>& packs);
enum class RetiredAre : std::uint8_t { held, lacking };
/// By its lists. Nothing may be given up on that: see archive/proof.h.
[[nodiscard]] archive::Places lacking(const Archive& archive, archive::Places places,
                                      RetiredAre retired = RetiredAre::held);

}  // namespace meshtime::inquiry
