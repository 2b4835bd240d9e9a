#include "inquiry/intake/retirement.h"

#include <fmt/format.h>

#include "archive/draft.h"
#include "archive/holdings.h"
#include "archive/keepers.h"
#include "archive/proof.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "common/utc/utc.h"
#include "host/os/files.h"
#include "inquiry/custody/item_tree.h"
#include "inquiry/intake/remains.h"
#include "verify/cover.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;
using archive::kDataEnding;
using archive::kRetiredEnding;
using archive::Segment;

/// A stamp from further in the future than this says nothing of a segment's age.
constexpr std::int64_t kDatesAgreeS = 3600;

/// Whether the copy reads back from its disk as the segment of that name.
bool copy_segment(const archive::SegmentName& name, const fs::path& from, const fs::path& to) {
  const std::string file = name.text() + kDataEnding;
  archive::copy_durably(from / file, to / file);
  archive::drop_from_cache(to / file);
  const Segment copy(to, name, archive::OnDamage::refuse);
  copy.check();
  return !copy.health().damaged;
}

/// The retired ones that a span needs. A cover is followed back from its last entry, so a record under one
/// needs the rest of that run too.
archive::Segments needed_for(const Archive& archive, Interval<MeshTime> span) {
  archive::Segments needed;
  archive::Segments others;
  archive::Places covered;
  for (const archive::SnapshotPtr now = archive.store().snapshot(); const auto& segment : now->segments) {
    if (!fs::exists(segment->file(kRetiredEnding))) continue;
    const bool is_in_span = std::ranges::any_of(
        spans_of(*segment), [&](auto each) { return hidden_by({.when = each}).overlaps(span); });
    (is_in_span ? needed : others).push_back(segment);
    if (!is_in_span) continue;
    segment->each_run([&](const archive::Run& run) {
      const LogId log = archive::log_in(run.first_key);
      if (run.held.empty() || log.device >= archive.roster()->size()) return;
      for (const LogCover& cover : archive.roster()->covers(log.device)) {
        if (log_of(cover) == log && !(run.held & RangeSet(cover.first, cover.end)).empty())
          covered[log].add({cover.first, cover.end});
      }
    });
  }
  // A run may also have begun on the shelf, and gone on into a span that is here.
  for (DeviceId device = 0; device < archive.roster()->size(); ++device) {
    for (const LogCover& cover : archive.roster()->covers(device)) {
      const auto take = [&](const Entry& entry) {
        if (undigested_summary_of(entry).reach.overlaps(span))
          covered[entry.log].add({cover.first, cover.end});
      };
      archive.volume(device).walk({log_of(cover), cover.first, cover.end}, {.on_entry = take});
    }
  }
  std::ranges::copy_if(others, std::back_inserter(needed),
                       [&](const auto& each) { return each->bears_on(covered); });
  return needed;
}

}  // namespace

std::int64_t date_now() { return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()); }

bool is_old(const Segment& segment, std::chrono::seconds age, std::int64_t now_s) {
  bool old = !segment.is_retired() && now_s - segment.cover().closed_s >= age.count();
  if (!old || age.count() == 0) return old;
  // The host that closed it may have had too early a date.
  segment.each_run([&](const archive::Run& run) {
    const LogId log = archive::log_in(run.first_key);
    if (!old || run.held.empty() || log.stream != Stream::stamps) return;
    const Bytes key = entry_key(log, run.held.end() - 1);
    const Segment::Pack pack = segment.pack({key, key_after(run.last_key)});
    for (const archive::Item& item : pack ? std::span(*pack) : std::span<const archive::Item>()) {
      const auto entry = item.key == key ? archive::entry_of(item) : std::nullopt;
      const auto span = entry ? dated_span(*entry, false) : std::nullopt;
      const std::int64_t ago = span ? now_s - posix_from_tai(span->earliest.ns) / kSecond : INT64_MAX;
      old = old && (ago >= age.count() || ago < -kDatesAgreeS);
    }
  });
  return old;
}

Retired retire(const Archive& archive, const Retiring& how) {
  archive::Store& store = archive.store();
  const Descriptor no_merging = archive.upkeep().lock_segments();
  Retired done;
  std::vector<archive::SegmentName> names;
  for (const archive::SnapshotPtr now = store.snapshot(); const auto& each : now->segments) {
    // The caller knows nothing of what came after it looked.
    if (each->name().end <= archive.snapshot()->count() && how.is_meant(*each) && is_old(*each, how.age))
      names.push_back(each->name());
  }
  for (const archive::SegmentName& name : names) {
    // Other threads would wait while theirs was checked.
    const auto segment = std::make_shared<const Segment>(store.folder(), name, archive::OnDamage::refuse);
    segment->check(how.step);
    if (segment->health().damaged || segment->health().bad_list)
      throw BadInput(fmt::format("{} is damaged: run `meshtime segments mend` first",
                                 segment->file(kDataEnding).string()));
    how.secure(*segment);
    leave_remains(archive, segment, how.shelf, how.step);
    fs::remove(segment->file(kDataEnding));
    ++done.segments;
    done.bytes += segment->bytes();
  }
  return done;
}

Retired retire_to(const Archive& archive, std::chrono::seconds age, const fs::path& folder) {
  const fs::path& own = archive.store().folder();
  archive::Keepers keepers({own / archive::kKeepersFile});
  const auto refuse_if = [&](const std::string& objection) {
    if (!objection.empty())
      throw BadInput(fmt::format("nothing is retired to {}, as {}", folder.string(), objection));
  };
  // Whatever a link or a mount calls it.
  const auto is_an_archives = [](const fs::path& file) {
    return file.filename() == archive::kAddingLock || file.extension() == archive::OpenFile::kEnding;
  };
  refuse_if(std::ranges::any_of(files_in(folder), is_an_archives) ? "an archive keeps its own files there"
                                                                  : "");
  const archive::Keeper shelf = archive::identify(folder, folder);
  refuse_if(archive::objection_of_its_host(shelf));
  refuse_if(keepers.admit(shelf, own));
  const auto copy = [&](const Segment& segment) {
    if (!copy_segment(segment.name(), own, folder)) {
      fs::remove(folder / segment.file(kDataEnding).filename());
      refuse_if(segment.name().text() + " was not copied soundly");
    }
    refuse_if(archive::identify(folder, folder).identity == shelf.identity
                  ? ""
                  : "another folder has taken its place");
  };
  const Retired done = retire(archive, {.age = age, .secure = copy, .shelf = folder});
  keepers.save();  // A full disk may only now have room.
  return done;
}

Retired attach(const Archive& archive, const fs::path& from, Interval<MeshTime> span) {
  const fs::path& folder = archive.store().folder();
  Descriptor no_merging = archive.upkeep().lock_segments();
  Retired done;
  std::vector<std::string> damaged;
  // A damaged one is taken only in place of nothing.
  const auto bring = [&](const archive::SegmentName& name, bool is_retired) {
    const std::string file = name.text() + kDataEnding;
    if (!fs::exists(from / file)) return;
    // Readers must never see one that is half copied.
    const Draft arriving(folder / "salvage");
    make_folder(arriving.path(), Owner::of_parent);
    // The first reading may have met a passing fault.
    bool is_sound = copy_segment(name, from, arriving.path());
    if (!is_sound && is_retired) is_sound = copy_segment(name, from, arriving.path());
    if (!is_sound && !is_retired) return;
    rename_durably(arriving.path() / file, folder / file);
    fs::remove(folder / (name.text() + kRetiredEnding));
    if (!is_sound) return damaged.push_back(from / file);
    ++done.segments;
    done.bytes += fs::file_size(folder / file);
  };
  for (const auto& segment : needed_for(archive, span)) bring(segment->name(), true);
  const std::size_t retired = done.segments;
  // Another shelf may have a sound copy of what had to be mended.
  for (const archive::SnapshotPtr now = archive.store().snapshot(); const auto& segment : now->segments) {
    if (segment->cover().mendings == 0 || segment->is_retired()) continue;
    for (const std::string& old : segment->cover().replaces) {
      if (const auto name = archive::SegmentName::parse(old); name && old != segment->name().text())
        bring(*name, false);
    }
  }
  no_merging = {};
  if (damaged.empty() && done.segments == retired) return done;
  archive.add({});
  for (const archive::SnapshotPtr now = archive.snapshot(); const auto& segment : now->segments) {
    if (std::ranges::count(damaged, (from / segment->file(kDataEnding).filename()).string()) > 0)
      segment->check();
  }
  archive.close();
  if (damaged.empty()) return done;
  throw NotProven(fmt::format(
      "only the sound rows were saved of {}, and {} others were attached. `meshtime audit` "
      "says what is missing. A mirror asks for that again; or attach another copy, or `collect` a backup",
      fmt::join(damaged, ", "), done.segments));
}

archive::Places retired_places(const archive::Snapshot& files) {
  archive::Places places;
  for (const auto& segment : files.segments) {
    if (segment->is_retired()) segment->add_entries_to(places);
  }
  return places;
}

bool outlasts_retiring(const Entry& entry) { return undigested_summary_of(entry).always; }

void drop_shelved(const Archive& archive, std::vector<archive::Items>& packs) {
  const archive::SnapshotPtr files = archive.snapshot();
  const auto stays = [](const archive::Item& item) {
    const auto entry =
        archive::log_in(item.key).stream == Stream::stamps ? std::nullopt : archive::entry_of(item);
    return entry && outlasts_retiring(*entry);
  };
  std::erase_if(packs, [&](const archive::Items& pack) {
    const auto first = parse_place(pack.front().key);
    if (!first) return false;
    const archive::Places start{{first->log, RangeSet(first->seq, first->seq + 1)}};
    const auto has_retired = [&](const auto& each) { return each->is_retired() && each->bears_on(start); };
    try {
      return std::ranges::any_of(files->segments, has_retired) && std::ranges::none_of(pack, stays) &&
             archive::proves_all(archive.upkeep(), {pack});
    } catch (const std::runtime_error&) {
      return false;  // A shelf that fails must not hold up a mirror.
    }
  });
}

archive::Places lacking(const Archive& archive, archive::Places places, RetiredAre retired) {
  archive::Holdings holdings;
  holdings.follow(archive.snapshot());
  for (auto& [log, seqs] : places) {
    const LogHolding its = holdings.holding(log);
    seqs = seqs - (retired == RetiredAre::held ? its.held : its.held - its.retired);
  }
  std::erase_if(places, [](const auto& each) { return each.second.empty(); });
  return places;
}

}  // namespace meshtime::inquiry
