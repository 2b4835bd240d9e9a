#include "inquiry/retirement.h"

#include <fmt/format.h>

#include <fstream>

#include "archive/draft.h"
#include "archive/segment_writer.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "host/os/folder.h"
#include "inquiry/item_tree.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;
using archive::kDataEnding;
using archive::kRetiredEnding;
using archive::Segment;

/// The length of what a `Draft` adds to a name.
constexpr std::size_t kDraftEnding = 17;
constexpr const char* kConfirmedFile = "confirmed";
/// Enough for a daily `collect` that is a little late.
constexpr std::int64_t kConfirmedForS = std::int64_t{30} * 3600;

std::int64_t now_s() { return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()); }

/// What must stay of a segment.
struct Remains {
  Interval<MeshTime> time = Summary{}.reach;
  std::uint64_t undated = 0;
  /// Accusations, which bear on every span; the last entry of each journal, which dates its start; and the
  /// archive's own notes.
  archive::Items items;
};

Remains remains_of(const std::shared_ptr<const Segment>& segment) {
  Remains left;
  std::map<LogId, archive::Item> last;
  const archive::Source source = archive::source_of(segment);
  for (archive::Items pack = source.next_items(); !pack.empty(); pack = source.next_items()) {
    for (const archive::Item& item : pack) {
      const Table table{item.key[0]};
      const auto entry = item.blobs.empty() ? std::nullopt : archive::entry_of(item);
      const Summary summary = entry ? undigested_summary_of(*entry) : Summary();
      left.time = left.time.hull(summary.reach);
      for (const Stamp& stamp : entry ? std::span(entry->stamps) : std::span<const Stamp>())
        left.undated += is_dated(stamp.answer, false) ? 0U : 1U;
      if (summary.of_mine) last[entry.value().log] = item;
      if (summary.always) add_entry(left.items, entry.value(), false);
      if (table == kDamageTable || table == kOwnDiskTable || table == archive::kHadTable)
        left.items.push_back(item);
    }
  }
  for (const auto& [log, item] : last) add_entry(left.items, archive::entry_of(item).value(), false);
  return left;
}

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

Interval<MeshTime> time_of_places(const archive::Snapshot& files, const LogId& log, const RangeSet& places) {
  Interval<MeshTime> time = Summary{}.reach;
  const auto has_some = [&](const archive::Run& run) {
    return archive::log_in(run.first_key) == log && !(run.held & places).empty();
  };
  for (const auto& segment : files.segments) {
    if (segment->is_retired() && std::ranges::any_of(*segment->as_listed(log.device), has_some))
      time = time.hull(time_of(*segment));
  }
  return time.earliest <= time.latest ? time : kAllTime;
}

}  // namespace

Retired retire(const Archive& archive, std::chrono::seconds age,
               const std::function<void(const Segment&)>& secure) {
  archive::Store& store = archive.store();
  const Descriptor no_merging = archive.upkeep().lock_segments();
  Retired done;
  for (const archive::SnapshotPtr now = store.snapshot(); const auto& segment : now->segments) {
    // The caller knows nothing of what came after it looked.
    if (segment->is_retired() || segment->name().end > archive.snapshot()->count() ||
        now_s() - segment->cover().closed_s < age.count())
      continue;
    segment->check();
    if (segment->health().damaged || segment->health().bad_list)
      throw BadInput(fmt::format("{} is damaged: run `meshtime segments mend` first",
                                 segment->file(kDataEnding).string()));
    secure(*segment);
    Remains left = remains_of(segment);
    store.repeat(std::move(left.items));
    publish_file(
        segment->file(kRetiredEnding),
        bytes_of(fmt::format("{} {} {}\n", left.time.earliest.ns, left.time.latest.ns, left.undated)),
        Publish::replace);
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
        (span != kAllTime && !time_of(*segment).overlaps(span)))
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

void confirm_retired(const Archive& archive) {
  publish_file(archive.store().folder() / kConfirmedFile, bytes_of(fmt::format("{}\n", now_s())),
               Publish::replace);
}

bool is_retired_confirmed(const Archive& archive) {
  std::int64_t since = 0;
  return std::ifstream(archive.store().folder() / kConfirmedFile) >> since && since > 0 &&
         std::abs(now_s() - since) < kConfirmedForS;
}

Interval<MeshTime> time_of(const Segment& retired) {
  Interval<MeshTime> time;
  std::ifstream note(retired.file(kRetiredEnding));
  return note >> time.earliest.ns >> time.latest.ns && note.get() == ' ' && time.earliest.ns >= 0 ? time
                                                                                                  : kAllTime;
}

std::uint64_t undated_in(const Segment& retired) {
  std::ifstream note(retired.file(kRetiredEnding));
  std::string time;
  std::uint64_t undated = 0;
  note >> time >> time >> undated;
  return undated;
}

std::optional<Interval<MeshTime>> time_retired(const Archive& archive, DeviceId device) {
  std::optional<Interval<MeshTime>> time;
  for (const archive::SnapshotPtr shown = archive.snapshot(); const auto& segment : shown->segments) {
    if (segment->is_retired() && segment->cover().devices.contains(device))
      time = time_of(*segment).hull(time.value_or(Summary{}.reach));
  }
  return time && time->earliest > time->latest ? kAllTime : time;
}

std::vector<Finding> findings_on_retired(const Archive& archive, Volume& volume, DeviceId device) {
  std::vector<Finding> findings;
  if (!time_retired(archive, device)) return findings;
  const archive::SnapshotPtr shown = archive.snapshot();
  for (const auto& [log, listed] : volume.listed()) {
    RangeSet here = listed.held;
    volume.walk(log, listed.retired & listed.open, {.on_entry = [&](const Entry& entry) {
                  here.add({entry.seq, entry.seq + 1});
                }});
    for (const RangeSet away = listed.retired - here; const RangeSet::Range range : away.ranges()) {
      findings.push_back({log, range.first, range.end - 1, std::nullopt, FindingKind::awaited,
                          "they are in a retired segment", time_of_places(*shown, log, RangeSet(range))});
    }
  }
  return findings;
}

}  // namespace meshtime::inquiry
