#include "inquiry/intake/retirement.h"

#include <fmt/format.h>

#include <fstream>

#include "archive/draft.h"
#include "archive/holdings.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "host/os/folder.h"
#include "inquiry/intake/remains.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;
using archive::kDataEnding;
using archive::kRetiredEnding;
using archive::Segment;

/// The length of what a `Draft` adds to a name.
constexpr std::size_t kDraftEnding = 17;
constexpr const char* kRetentionFile = "keep-days";
constexpr const char* kReleasedFile = "released";
constexpr std::int64_t kReleasedForS = 3600;
constexpr const char* kConfirmedFile = "confirmed";
/// Enough for a daily `collect` that is a little late.
constexpr std::int64_t kConfirmedForS = std::int64_t{30} * 3600;

std::int64_t now_s() { return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()); }

/// Throws unless the copy reads back from its disk as the segment of that name.
void copy_segment(const archive::SegmentName& name, const fs::path& from, const fs::path& to,
                  std::string_view advice = "") {
  const std::string file = name.text() + kDataEnding;
  for (const fs::directory_entry& draft : fs::directory_iterator(to)) {
    const std::string other = draft.path().filename();
    if (other.starts_with(file + '.') && other.size() >= file.size() + kDraftEnding) fs::remove(draft);
  }
  archive::copy_durably(from / file, to / file);
  archive::drop_from_cache(to / file);
  const Segment copy(to, name, archive::OnDamage::refuse);
  copy.check();
  if (!copy.health().damaged) return;
  fs::remove(to / file);
  throw BadInput(fmt::format("{} is damaged, or was not copied soundly{}", (from / file).string(), advice));
}

}  // namespace

archive::Segments old_segments(const archive::Snapshot& files, std::chrono::seconds age) {
  archive::Segments old = files.segments;
  std::erase_if(old, [&](const auto& each) {
    return each->is_retired() || now_s() - each->cover().closed_s < age.count();
  });
  return old;
}

Retired retire(const Archive& archive, std::chrono::seconds age,
               const std::function<void(const Segment&)>& secure, const std::set<std::string>* only,
               const std::function<void()>& step) {
  archive::Store& store = archive.store();
  const Descriptor no_merging = archive.upkeep().lock_segments();
  Retired done;
  for (const auto& old : old_segments(*store.snapshot(), age)) {
    // The caller knows nothing of what came after it looked.
    if (old->name().end > archive.snapshot()->count() ||
        (only != nullptr && !only->contains(old->name().text())))
      continue;
    // Other threads would wait while theirs was checked.
    const auto segment =
        std::make_shared<const Segment>(store.folder(), old->name(), archive::OnDamage::refuse);
    segment->check(step);
    if (segment->health().damaged || segment->health().bad_list)
      throw BadInput(fmt::format("{} is damaged: run `meshtime segments mend` first",
                                 segment->file(kDataEnding).string()));
    secure(*segment);
    leave_remains(archive, segment, step);
    fs::remove(segment->file(kDataEnding));
    ++done.segments;
    done.bytes += segment->bytes();
  }
  return done;
}

Retired retire_to(const Archive& archive, std::chrono::seconds age, const fs::path& folder) {
  make_folder(folder);
  return retire(archive, age, [&](const Segment& segment) {
    copy_segment(segment.name(), archive.store().folder(), folder);
  });
}

Retired attach(const Archive& archive, const fs::path& from, Interval<MeshTime> span) {
  const fs::path& folder = archive.store().folder();
  const Descriptor no_merging = archive.upkeep().lock_segments();
  Retired done;
  for (const archive::SnapshotPtr now = archive.store().snapshot(); const auto& segment : now->segments) {
    const fs::path file = segment->file(kDataEnding).filename();
    if (!fs::exists(segment->file(kRetiredEnding)) || !fs::exists(from / file) ||
        !hidden_by({.when = time_of(*segment)}).overlaps(span))
      continue;
    // Readers must never see one that has not been checked.
    const Draft arriving(folder / "salvage");
    make_folder(arriving.path(), Owner::of_parent);
    copy_segment(segment->name(), from, arriving.path(),
                 fmt::format(". To save its sound rows, copy it into {} and run `meshtime segments mend`",
                             folder.string()));
    rename_durably(arriving.path() / file, folder / file);
    fs::remove(segment->file(kRetiredEnding));
    ++done.segments;
    done.bytes += fs::file_size(folder / file);
  }
  return done;
}

void set_retention(const Archive& archive, std::optional<std::chrono::days> age) {
  const fs::path file = archive.store().folder() / kRetentionFile;
  if (retention_of(archive) == age) return;
  age ? publish_file(file, bytes_of(fmt::format("{}\n", age->count())), Publish::replace)
      : void(fs::remove(file));
}

std::optional<std::chrono::days> retention_of(const Archive& archive) {
  int days = 0;
  return std::ifstream(archive.store().folder() / kRetentionFile) >> days
             ? std::optional(std::chrono::days(days))
             : std::nullopt;
}

void release(const Archive& archive, const std::set<std::string>& names) {
  publish_file(archive.store().folder() / kReleasedFile,
               bytes_of(fmt::format("{}\n{}\n", now_s(), fmt::join(names, "\n"))), Publish::replace);
}

std::set<std::string> lately_released(const Archive& archive) {
  std::ifstream file(archive.store().folder() / kReleasedFile);
  if (std::int64_t since = 0; !(file >> since) || since < 0 || std::abs(now_s() - since) > kReleasedForS)
    return {};
  return {std::istream_iterator<std::string>(file), {}};
}

void confirm_retired(const Archive& archive) {
  publish_file(archive.store().folder() / kConfirmedFile, bytes_of(fmt::format("{}\n", now_s())),
               Publish::replace);
}

bool is_retired_confirmed(const Archive& archive) {
  std::int64_t since = 0;
  return std::ifstream(archive.store().folder() / kConfirmedFile) >> since && since > 0 &&
         std::abs(now_s() - since) < kConfirmedForS;
}

archive::Places retired_places(const archive::Snapshot& files) {
  archive::Places places;
  for (const auto& segment : files.segments) {
    if (segment->is_retired()) segment->add_entries_to(places);
  }
  return places;
}

bool holds_all(const Archive& archive, const archive::Places& places) {
  archive::Holdings holdings;
  holdings.follow(archive.snapshot());
  return std::ranges::all_of(
      places, [&](const auto& each) { return (each.second - holdings.holding(each.first).held).empty(); });
}

}  // namespace meshtime::inquiry
