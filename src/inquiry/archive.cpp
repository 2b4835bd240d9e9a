#include "inquiry/archive.h"

#include <fmt/core.h>
#include <unistd.h>

#include <set>

#include "common/base/error.h"
#include "common/base/text.h"
#include "common/crypto/remembering.h"
#include "device/roster/signed_roster.h"
#include "host/os/files.h"
#include "host/os/medium.h"
#include "host/os/workers.h"
#include "host/provision/folder.h"
#include "host/provision/keys.h"
#include "inquiry/intake/kept_heads.h"
#include "inquiry/intake/old_archive.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/sources_file.h"
#include "inquiry/notes/note.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkFile = "format";
constexpr const char* kNotesFolder = "notes";
constexpr std::string_view kMark = "meshtime archive 3\n";
/// It differs only in its open files.
constexpr std::string_view kLastMark = "meshtime archive 2\n";
constexpr std::string_view kOldMark = "meshtime archive 1\n";
/// In items. One this large takes some seconds to judge whole.
constexpr std::uint64_t kLarge = 100'000;

/// Empty if it is gone, or stays unreadable. Throws if it is this program that lacks the means to read it.
std::string text_if_readable(const fs::path& file) try {
  return archive::text_in(file);
} catch (const std::system_error& error) {
  if (const int cause = error.code().value(); cause == EMFILE || cause == ENFILE || cause == ENOMEM) throw;
  return {};
}

/// False if it is damaged. Throws if it is a sound mark of another format.
bool has_sound_mark(const fs::path& path) {
  const std::string mark = text_if_readable(path / kMarkFile);
  const std::string_view stem = kMark.substr(0, kMark.rfind(' ') + 1);
  if (mark == kMark || mark == kLastMark || mark == kOldMark) return true;
  if (mark.starts_with(stem) && mark.ends_with('\n') &&
      parse_number<int>(mark.substr(stem.size(), mark.size() - stem.size() - 1)))
    throw BadInput(
        fmt::format("{} is in a format of archive that this program does not know", path.string()));
  return false;
}

/// Version 0.5 then refuses the archive, and its gateway stops adding. Its mirror would not notice.
void put_mark(const fs::path& path) {
  const std::string mark = text_if_readable(path / kMarkFile);
  if (mark == kMark) return;
  if (mark == kLastMark && fs::exists(path / kMirrorLock) &&
      !archive::lock_within(path / kMirrorLock, std::chrono::seconds(2))) {
    throw BadInput(
        fmt::format("a mirror of version 0.5 is filling {}: start it again, as this version", path.string()));
  }
  publish_file(path / kMarkFile, bytes_of(kMark), Publish::replace);
}

bool has_logs(const fs::path& path) {
  std::error_code error;
  return fs::is_directory(path / kSegmentsFolder, error) || fs::is_directory(path / kOldLogsFolder, error);
}

/// With `dispensable`, a roster that is lost or damaged is null.
RosterPtr saved_roster(const fs::path& path, bool dispensable) {
  try {
    return load_roster(path / kRosterFile);
  } catch (const BadInput& error) {
    if (!dispensable) throw BadInput(fmt::format("{}: give a sound copy with --roster", error.what()));
  }
  // One failed reading is not enough to go on without it.
  try {
    return text_if_readable(path / kRosterFile).empty() ? nullptr : load_roster(path / kRosterFile);
  } catch (const BadInput&) {
    return nullptr;
  }
}

/// The records need neither the mark nor the saved roster, if there is another roster to judge them by.
RosterPtr roster_of_folder(const fs::path& path, bool has_other) {
  if (!(has_other ? Archive::has_remains(path) : Archive::exists(path)))
    throw BadInput(fmt::format("{} is not an archive: make one with `meshtime collect`", path.string()));
  if (fs::exists(path / kMarkFile) && !has_sound_mark(path) && !(has_other && has_logs(path)))
    throw BadInput(
        fmt::format("{} is in a format of archive that this program does not know", path.string()));
  return saved_roster(path, has_other);
}

/// It has what `Archive::create` makes before the mark, drafts included, and nothing else.
bool is_half_made(const fs::path& folder) {
  const auto is_own = [](const fs::path& part) {
    if (part.filename() == kOldLogsFolder || part.filename() == kNotesFolder) return is_vacant(part);
    if (part.stem() == kSegmentsFolder) return files_in(part).size() <= 2;
    const bool draft = part.extension().string().size() == std::string_view(".XXXXXX").size();
    const fs::path name = draft ? part.stem() : part.filename();
    return name == kRosterFile || name == kMarkFile || is_litter(part);
  };
  return (fs::exists(folder / kNotesFolder) || has_logs(folder)) &&
         std::all_of(fs::directory_iterator(folder), {}, is_own);
}

}  // namespace

bool is_litter(const fs::path& path) {
  static const std::set<std::string> names{"lost+found",  "Thumbs.db",    "desktop.ini",
                                           "Desktop.ini", "$RECYCLE.BIN", "System Volume Information",
                                           "__MACOSX",    "@eaDir"};
  const std::string name = path.filename();
  return name.starts_with('.') || names.contains(name);
}

std::set<fs::path> files_in(const fs::path& folder) {
  std::error_code error;
  const fs::directory_iterator first(folder, error);
  if (error && error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory)
    throw BadInput(fmt::format("cannot read {}: {}", folder.string(), error.message()));
  return {first, {}};
}

bool is_vacant(const fs::path& folder) {
  return !fs::exists(folder) ||
         (fs::is_directory(folder) && std::all_of(fs::directory_iterator(folder), {}, is_litter));
}

Archive::Archive(const fs::path& path, const RosterPtr& other, archive::Store::Options options)
    : path_(path), excerpt_(!fs::is_directory(path)) {
  if (excerpt_) {
    open_excerpt();
  } else {
    options.on_loss = [path](const std::string& what, const RangeSet& journals) {
      add_sources_to(path, lines_of_loss(path, sources_in(path), what, journals));
    };
    options.before_new_file = [path] {
      if (text_if_readable(path / kMarkFile) == kLastMark) put_mark(path);
    };
    store_ = std::make_shared<archive::Store>(path / kSegmentsFolder, std::move(options));
    // In this order, the logs have all that the first three speak of, and the roster all that the logs need.
    reached_ = text_if_readable(path / kReachedFile);
    listed_count_ = count_in_sources(path);
    old_devices_ = old_devices(path);
    show([&] { return store_->snapshot(); });
    use_roster(roster_of_folder(path, other != nullptr));
  }
  use_roster(other);
}

void Archive::show(const std::function<archive::SnapshotPtr()>& take) const {
  const std::lock_guard adding(shown_->adding);
  std::shared_ptr<const SourceList> sources = shown_->sources;
  if (SourceList now{archive::FileMark::of(path_ / kSourcesFile)};
      !sources || sources->mark != now.mark || !sources->error.empty()) {
    try {
      now.lines = sources_in(path_);
    } catch (const std::runtime_error& error) {
      now.error = error.what();
    }
    sources = std::make_shared<const SourceList>(std::move(now));
  }
  const auto seals_mark = archive::FileMark::of(path_ / kSealsFolder);
  std::set<fs::path> seals;
  std::error_code unlisted;
  if (seals_mark != shown_->seals_mark) seals = {fs::directory_iterator(path_ / kSealsFolder, unlisted), {}};
  archive::SnapshotPtr snapshot = take();
  const std::lock_guard lock(shown_->mutex);
  shown_->seals.merge(seals);
  shown_->seals_mark = seals_mark;
  shown_->knows_seals =
      shown_->knows_seals && (!unlisted || unlisted == std::errc::no_such_file_or_directory);
  shown_->sources = std::move(sources);
  shown_->snapshot = std::move(snapshot);
}

void Archive::open_excerpt() {
  if (!fs::exists(path_)) throw BadInput(fmt::format("there is no archive {}", path_.string()));
  StoredRows file(path_);
  auto header = read_excerpt_header(file);
  if (!header) {
    throw BadInput(fmt::format("{} is neither an archive's folder nor a sound excerpt from `meshtime export`",
                               path_.string()));
  }
  use_roster(header->roster);
  cut_ = std::move(header->cut);
}

void Archive::require_current_roster() const {
  if (!old_devices_.empty()) move_on();
}

const fs::path& Archive::folder() const {
  require_folder();
  return path_;
}

void Archive::require_folder() const {
  if (excerpt_)
    throw BadInput(fmt::format("{} is a file: only an archive's folder can be added to", path_.string()));
}

bool Archive::exists(const fs::path& path) {
  return fs::exists(path / kMarkFile) || (has_remains(path) && fs::is_regular_file(path / kRosterFile) &&
                                          fs::is_regular_file(path / kLockFile));
}

bool Archive::has_remains(const fs::path& path) {
  std::error_code error;
  const auto has = [&](const char* name) { return fs::is_regular_file(path / name, error); };
  if (!has_logs(path)) return has(kMarkFile) && has(kRosterFile);
  return has(kMarkFile) || has(kSourcesFile) || fs::is_directory(path / kOldContentsFolder, error) ||
         fs::exists(path / kSegmentsFolder / archive::kAddingLock, error);
}

bool Archive::owns(const fs::path& file) {
  static const std::set<fs::path> names{kMarkFile,          kRosterFile,     kKeyFile,     kSourcesFile,
                                        kLockFile,          kOldLogsFolder,  kNotesFolder, kSealsFolder,
                                        kGatewayFile,       kSegmentsFolder, kTakenFolder, kReachedFile,
                                        kOldContentsFolder, kHeadsFolder,    "lists"};
  for (fs::path part = file; part.has_relative_path(); part = part.parent_path()) {
    const fs::path folder = part.parent_path();
    if (names.contains(part.filename()) && has_remains(folder) && has_logs(folder)) return true;
  }
  return false;
}

void Archive::create(const fs::path& path, const Roster& roster) {
  if (exists(path)) return;
  require_lasting(path);
  // The folder of notes comes first, so that a creation that was cut short can be told from a stranger's
  // folder.
  if (!is_vacant(path) && !is_half_made(path) && !exists(path))
    throw BadInput(fmt::format("{} is not an archive, and not an empty folder", path.string()));
  if (fs::exists(path / kRosterFile)) require_authority(*load_roster(path / kRosterFile), roster.authority());
  make_folder(path);
  change_mode(path, fs::perms::owner_all);
  make_folder(path / kNotesFolder, Owner::of_parent);
  archive::Store::create(path / kSegmentsFolder);
  archive::give_identity(path, path / kSegmentsFolder);
  save_roster(path / kRosterFile, roster);
  publish_file(path / kMarkFile, bytes_of(kMark), Publish::replace);
}

archive::Keeper Archive::keeper_at(const fs::path& path) {
  return archive::identify(path, path / kSegmentsFolder);
}

void Archive::show_shelves() {
  if (excerpt_ || snapshot()->retired().empty()) return;
  shows_shelves_ = true;
  show([&] {
    const archive::SnapshotPtr now = snapshot();
    archive::Snapshot all{now->segments, now->opens};
    all.exists = now->exists;
    for (auto& segment : all.segments) {
      if (segment->is_retired()) segment = segment->shelved();
    }
    return std::make_shared<const archive::Snapshot>(std::move(all));
  });
}

void Archive::show_only_durable() {
  archive::Snapshot now = *snapshot();
  if (now.newest() != nullptr) now.opens.back().condition.end = now.opens.back().condition.durable_end;
  const std::lock_guard lock(shown_->mutex);
  shown_->snapshot = std::make_shared<const archive::Snapshot>(std::move(now));
}

bool Archive::is_of_another_history(const Roster& other) const {
  return other.authority() == roster_->authority() && have_parted(other, *roster_);
}

void Archive::use_roster(const RosterPtr& other) {
  if (!other) return;
  if (roster_) {
    if (other->authority() != roster_->authority() || is_of_another_history(*other))
      throw BadInput(fmt::format("the roster is another mine's than that of {}", path_.string()));
    if (other->version() <= roster_->version()) return;
  }
  roster_ = open_roster(roster_bytes(*other), remembering_ed25519());
}

bool Archive::refresh() {
  const archive::FileMark listed = shown_->sources ? shown_->sources->mark : archive::FileMark();
  reached_ = text_if_readable(folder() / kReachedFile);
  if (has_old_volumes()) old_devices_ = old_devices(path_);
  show([&] { return store_->snapshot(); });
  const auto mark = archive::FileMark::of(path_ / kRosterFile);
  if (mark != roster_mark_) {
    const RosterPtr saved = saved_roster(path_, true);
    use_roster(saved);
    if (saved) roster_mark_ = mark;
  }
  return shown_->sources->mark != listed;
}

void Archive::keep_roster(const RosterPtr& other) {
  require_folder();
  if (!other || other->head() != roster_->head()) save_own_files(other);
}

void Archive::save_own_files(const RosterPtr& other) {
  // A gateway looks often, and must not wait for another program's lock when nothing is wrong.
  if (!other && has_sound_mark(folder())) {
    const RosterPtr saved = saved_roster(path_, true);
    if (saved && saved->version() >= roster_->version()) return;
  }
  const auto alone = lock();
  if (!has_sound_mark(path_)) publish_file(path_ / kMarkFile, bytes_of(kMark), Publish::replace);
  const RosterPtr saved = saved_roster(path_, true);
  if (!saved && fs::exists(path_ / kRosterFile))
    rename_durably(path_ / kRosterFile, fs::path(path_ / kRosterFile) += ".damaged");
  use_roster(saved);
  use_roster(other);
  if (!saved || roster_->version() > saved->version()) save_roster(path_ / kRosterFile, *roster_);
}

std::vector<DeviceId> Archive::devices() const {
  std::set<DeviceId> devices;
  if (excerpt()) {
    for (const LogSpan& span : StoredRows(path_).logs()) devices.insert(span.log.device);
    return {devices.begin(), devices.end()};
  }
  devices = old_devices_;
  for (const DeviceId device : snapshot()->devices()) devices.insert(device);
  return {devices.begin(), devices.end()};
}

archive::SnapshotPtr Archive::snapshot() const {
  const std::lock_guard lock(shown_->mutex);
  return shown_->snapshot;
}

void Archive::move_on() const {
  show([&] {
    archive::SnapshotPtr now = store().snapshot();
    if (const RosterPtr saved = saved_roster(path_, true); saved && saved->version() > roster_->version())
      throw BadInput(
          fmt::format("the roster of {} was updated while it was read: try again", path_.string()));
    return now;
  });
}

Volume Archive::volume(DeviceId device, StoreReader::Check check) const {
  if (excerpt_) {
    std::shared_ptr<StoredRows> rows;
    if (const std::lock_guard lock(shown_->mutex);
        !shown_->idle.empty() && check == StoreReader::Check::quick) {
      rows = shown_->idle.back();
      shown_->idle.pop_back();
    }
    if (!rows) rows = std::make_shared<StoredRows>(path_, Descriptor(), check);
    const auto give_back = [shown = shown_, rows](StoredRows*) {
      const std::lock_guard lock(shown->mutex);
      shown->idle.push_back(rows);
    };
    return {nullptr, device, roster_, {rows.get(), give_back}};
  }
  auto old = old_devices_.contains(device) ? old_volume(path_, device, check) : nullptr;
  if (!old && old_devices_.contains(device) && !lost_volume(device))
    throw BadInput(fmt::format("{} was migrated while it was read: try again", path_.string()));
  const archive::Items lost = old ? lost_ends(path_, device, *old) : archive::Items();
  Volume volume(snapshot(), device, roster_, std::move(old));
  for (const archive::Item& end : lost) volume.include({end});
  return volume;
}

void Archive::check_files(std::size_t threads) const {
  const archive::Segments segments = snapshot()->segments;
  run_jobs(threads, segments.size(), [&](std::size_t job) { segments[job]->check(); });
}

bool Archive::is_large() const {
  const char* given =
      std::getenv("MESHTIME_LARGE_ARCHIVE");  // NOLINT(concurrency-mt-unsafe): nothing sets it.
  return !excerpt_ && !shows_shelves_ && old_devices_.empty() &&
         snapshot()->count() >= parse_number<std::uint64_t>(given != nullptr ? given : "").value_or(kLarge);
}

bool Archive::lost_volume(DeviceId device) const {
  return old_devices_.contains(device) && has_lost_old_volume(path_, device);
}

std::vector<Provenance> Archive::sources() const {
  if (excerpt_) return cut_ ? cut_->manifest.sources : std::vector<Provenance>();
  const std::lock_guard lock(shown_->mutex);
  if (!shown_->sources->error.empty()) throw BadInput(shown_->sources->error);
  return shown_->sources->lines;
}

bool Archive::shows_seal(const fs::path& folder) const {
  const std::lock_guard lock(shown_->mutex);
  return !shown_->knows_seals || shown_->seals.contains(folder);
}

bool Archive::is_a_gateways() const try {
  return fs::exists(path_ / kGatewayFile) || is_fed_by_a_gateway(sources());
} catch (const BadInput&) {
  return true;
}

void Archive::add_sources(const std::vector<Provenance>& taken) const {
  add_sources_to(folder(), taken, snapshot()->count());
  // Other programs' lines may speak of logs that are not shown.
  const std::scoped_lock lock(shown_->adding, shown_->mutex);
  SourceList longer = *shown_->sources;
  std::set<Provenance> listed(longer.lines.begin(), longer.lines.end());
  for (const Provenance& source : taken) {
    if (const auto [line, fresh] = listed.insert(parse_source(to_line(source))); fresh)
      longer.lines.push_back(*line);
  }
  shown_->sources = std::make_shared<const SourceList>(std::move(longer));
}

void Archive::note_loss(const std::string& what, const RangeSet& journals) const {
  store().options().on_loss(what, journals);
}

std::shared_ptr<const void> Archive::lock_notes() const {
  require_folder();
  make_folder(path_ / kNotesFolder, Owner::of_parent);
  return lock_file(path_ / kNotesFolder / kLockFile);
}

std::vector<Bytes> Archive::notes(DeviceId device) const {
  std::vector<Bytes> notes;
  if (excerpt()) {
    volume(device).scan(device_key(kNotesTable, device), [&](const Row& row) { notes.push_back(row.value); });
  } else {
    for (const fs::path& file : files_in(notes_folder(device))) {
      if (file.extension() != ".note" || is_litter(file)) continue;
      try {
        const MappedFile note = map_file(file, kMaxSignedNoteBytes);
        notes.emplace_back(note.bytes.begin(), note.bytes.end());
      } catch (const BadInput&) {
        if (fs::exists(file)) throw;  // Else `reconcile` is replacing it.
      }
    }
  }
  return notes;
}

Bytes Archive::record(const StampId& id) const {
  auto found = find_record(volume(id.log.device).view(), to_string(id));
  if (found) return std::move(*found);
  auto listed = volume(id.log.device).listed();
  if (listed[id.log].retired.contains(id.seq))
    throw NotProven(fmt::format("{} is in a retired segment: run `meshtime segments attach`", to_string(id)));
  throw NotProven(fmt::format("{} holds no whole record {}", path_.string(), to_string(id)));
}

std::shared_ptr<const void> Archive::lock() const { return lock_file(folder() / kLockFile); }

archive::Store& Archive::store() const {
  require_folder();
  return *store_;
}

void Archive::upgrade() const { store().options().before_new_file(); }

void Archive::prepare_to_add(const std::function<void()>& step) {
  require_lasting(folder() / kSegmentsFolder);
  if (!has_logs(path_)) note_loss("its folder of logs was gone");
  if (is_behind_its_sources()) note_loss("it ended before its list of sources did");
  if (is_behind_its_sources() || is_short(*this)) store().give_up_end();
  listed_count_ = 0;
  archive::Store::create(path_ / kSegmentsFolder);
  put_mark(path_);
  for (const fs::path& part : files_in(path_)) {
    // A draft of the folder of segments, which a power cut has left.
    if (part.stem() == kSegmentsFolder &&
        from_hex(part.extension().string().erase(0, 1)).value_or(Bytes()).size() == 8)
      fs::remove_all(part);
  }
  // Whoever moved the folder here may not have synced it.
  for (const char* part : {kMarkFile, kRosterFile, kSourcesFile, "."}) {
    if (access((path_ / part).c_str(), R_OK) == 0) archive::sync_if_there(path_ / part);
  }
  if (access((path_ / "..").c_str(), R_OK | W_OK) == 0) archive::sync_if_there(path_ / "..");
  old_devices_.clear();
  migrate(*this, step);
  add({});
}

archive::Items Archive::add(archive::Items items) const {
  show([&] {
    archive::SnapshotPtr after;
    items = store().add(std::move(items), &after);
    return after;
  });
  return items;
}

archive::Upkeep Archive::upkeep(const std::function<void()>& step) const {
  const bool at_a_gateway = fs::exists(path_ / kGatewayFile);
  const bool never_rests = at_a_gateway || fs::exists(path_ / kMirrorLock);
  return {store(),
          {.grace = std::chrono::hours(1),
           .bulk_grace = std::chrono::minutes(never_rests ? 60 : 1),
           .spares_disk = at_a_gateway,
           .step = step}};
}

void Archive::tidy(const std::function<void()>& step) const {
  archive::Upkeep work = upkeep(step);
  work.close();
  work.merge();
}

void Archive::close() const {
  upkeep().mend();
  store().turn_over();
  upkeep().close(store().options().patience);
  upkeep().merge();
  upkeep().leave();
  add({});
}

void Archive::put_note(DeviceId device, const std::string& name, ByteView note) const {
  make_folder(notes_folder(device), Owner::of_parent);
  publish_file(notes_folder(device) / (name + ".note"), note, Publish::replace);
}

void Archive::drop_notes(DeviceId device) const {
  std::error_code none;
  for (const fs::path& file : files_in(notes_folder(device))) {
    if (file.extension() == ".note" && !is_litter(file)) fs::remove(file);
  }
  fs::remove(notes_folder(device), none);
}

KeyPair Archive::own_key() const {
  require_folder();
  const fs::path file = path_ / kKeyFile;
  if (!fs::exists(file)) write_key(file, generate_key());
  // One that others can read, as on a file system with no modes, is no secret. Each use then has a new key.
  const bool is_open =
      (status(file).permissions() & (fs::perms::group_all | fs::perms::others_all)) != fs::perms::none;
  return is_open ? generate_key() : read_key(file);
}

fs::path Archive::notes_folder(DeviceId device) const {
  return path_ / kNotesFolder / std::to_string(device);
}

Row excerpt_note(DeviceId device, const Bytes& note) {
  Writer key;
  key.raw(device_key(kNotesTable, device));
  key.raw(sha256(note));
  return {key.take(), note};
}

}  // namespace meshtime::inquiry
