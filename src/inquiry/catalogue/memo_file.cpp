#include "inquiry/catalogue/memo_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sqlite3.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/format.h"
#include "host/os/files.h"
#include "host/os/workers.h"
#include "host/store/page_sums.h"
#include "inquiry/intake/readings.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr int kPatienceMs = 60'000;
constexpr std::chrono::seconds kCommitEvery(5);
/// Commits take no more than one part in this many of the time.
constexpr int kCommitShare = 20;
constexpr const char* kSettings = "PRAGMA synchronous=NORMAL; PRAGMA temp_store=MEMORY";
/// It holds a generation. A question reads most pages once, and would only pay for the memory.
constexpr const char* kCacheForUpdates = "PRAGMA cache_size=-200000";

/// Of the roster's updates that can change what is found about any device's earlier entries.
std::string digest_of_rules(const Roster& roster) {
  using enum roster_format::Change;
  static const std::set harmless{enrol,  reseat, new_era, place,  gateway, spare,  successor, site,
                                 survey, rename, role,    rotate, retire,  revoke, cover};
  Writer all;
  for (std::uint32_t version = roster_format::kFirstVersion + 1; version <= roster.version(); ++version) {
    Reader in(roster.section(version));
    if (!harmless.contains(roster_format::read_update(in).value.change)) all.raw(roster.section(version));
  }
  return to_hex(roster.authority()) + to_hex(sha256(all.view()));
}

std::map<DeviceId, Digest> keys_in(const Roster& roster) {
  std::map<DeviceId, Digest> digests;
  for (DeviceId device = 0; device < roster.size(); ++device) {
    Writer all;
    for (const KeyTerm& term : roster.keys(device)) {
      if (term.ended || term.revoked)
        write_kept(all, std::tuple(term.key, term.ended.value_or(TrueTime{}).ns, term.revoked));
    }
    for (const LogCover& cover : roster.covers(device))
      write_kept(all, std::tie(cover.first, cover.end, cover.last));
    if (!all.view().empty()) digests[device] = sha256(all.view());
  }
  return digests;
}

std::string stamp_of(const archive::Segment& segment) {
  return stamp_of_files({segment.file(archive::kDataEnding), segment.file(archive::kListEnding)});
}

/// All but the logs that a conclusion may depend on.
std::string terms_of(const Archive& archive) {
  static const std::uint64_t program = [] {
    const MappedFile itself = map_file("/proc/self/exe", ~std::size_t{0});
    return XXH3_64bits(itself.bytes.data(), itself.bytes.size());
  }();
  return fmt::format("{} {} {} {} {}", program, archive.snapshot()->edition(),
                     digest_of_rules(*archive.roster()), archive.roster()->has_anchors(),
                     is_of_a_running_mine(archive.sources()));
}

}  // namespace

fs::path cache_folder() {
  // NOLINTBEGIN(concurrency-mt-unsafe): nothing sets them.
  if (const char* cache = std::getenv("XDG_CACHE_HOME"); cache != nullptr && *cache == '/')
    return fs::path(cache) / "meshtime";
  const char* home = std::getenv("HOME");
  // NOLINTEND(concurrency-mt-unsafe)
  return home != nullptr && *home == '/' ? fs::path(home) / ".cache/meshtime" : fs::path();
}

std::string stamp_of_files(const std::vector<fs::path>& files) {
  std::string stamp;
  for (const fs::path& file : files) {
    struct stat found {};
    if (stat(file.c_str(), &found) != 0) continue;
    stamp += fmt::format("{} {} {}.{};", file.filename().string(), found.st_size, found.st_ctim.tv_sec,
                         found.st_ctim.tv_nsec);
  }
  return to_hex(sha256(bytes_of(stamp)));
}

std::unique_ptr<MemoFile> MemoFile::of(const Archive& archive, const char* ending, const char* tables) {
  const fs::path folder = cache_folder();
  if (!archive.is_large() || folder.empty()) return nullptr;
  std::error_code none;
  if (fs::create_directories(folder, none)) fs::permissions(folder, fs::perms::owner_all, none);
  const fs::path path =
      folder / (to_hex(sha256(bytes_of(fs::canonical(archive.path()).string()))).substr(0, 16) + ending);
  Descriptor lock(open((path.string() + ".lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  return lock ? std::make_unique<MemoFile>(archive, path, tables, std::move(lock)) : nullptr;
}

MemoFile::MemoFile(const Archive& archive, fs::path path, const char* tables, Descriptor lock)
    : archive_(archive), path_(std::move(path)), tables_(tables), lock_(std::move(lock)) {}

MemoFile::~MemoFile() {
  try {
    // Damage has come to light in a file that had passed, so the next command must read that again.
    if (Subject kept; !edition_.empty() && is_overtaken() && recall("subject", kept)) {
      for (const archive::SnapshotPtr shown = archive_.snapshot(); const auto& segment : shown->segments) {
        if (segment->health().damaged) kept.sound_files.erase(stamp_of(*segment));
      }
      remember("subject", kept);
    }
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): then that one will meet it too.
  }
  disconnect();
}

bool MemoFile::is_overtaken() const { return archive_.snapshot()->edition() != edition_; }

void MemoFile::disconnect() {
  for (const auto& [sql, statement] : std::exchange(prepared_, {})) sqlite3_finalize(statement);
  sqlite3_close_v2(std::exchange(connection_, nullptr));
}

void MemoFile::connect() {
  disconnect();
  configure_sqlite();
  check(sqlite3_open_v2(path_.c_str(), &connection_,
                        SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, page_sum_layer()));
  sqlite3_busy_timeout(connection_, kPatienceMs);
  check(sqlite3_exec(connection_, kSettings, nullptr, nullptr, nullptr));
}

void MemoFile::discard() {
  for (const fs::path& file : {journal_of(path_), path_}) fs::remove(file);
}

void MemoFile::check(int code) {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return;
  const bool damaged = code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR;
  if (damaged) discard();
  throw DatabaseError(fmt::format("the catalogue {} {}: {}", path_.string(),
                                  damaged ? "was damaged, and the next command will make it again"
                                          : "cannot be kept (XDG_CACHE_HOME names another place for it)",
                                  sqlite3_errmsg(connection_)),
                      damaged);
}

std::vector<MemoFile::Values> MemoFile::run(const char* sql, const Values& arguments) {
  const std::lock_guard lock(mutex_);
  sqlite3_stmt*& statement = prepared_[sql];
  if (statement == nullptr) check(sqlite3_prepare_v2(connection_, sql, -1, &statement, nullptr));
  const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> used(statement, sqlite3_reset);
  for (int index = 1; const Value& each : arguments) {
    const Bytes* bytes = std::get_if<Bytes>(&each);
    check(bytes != nullptr
              ? sqlite3_bind_blob64(statement, index++, bytes->data(), bytes->size(), SQLITE_STATIC)
              : sqlite3_bind_int64(statement, index++, std::get<std::int64_t>(each)));
  }
  std::vector<Values> rows;
  for (int code = sqlite3_step(statement); code != SQLITE_DONE; code = sqlite3_step(statement)) {
    check(code);
    Values& row = rows.emplace_back();
    for (int column = 0; column < sqlite3_column_count(statement); ++column) {
      if (sqlite3_column_type(statement, column) != SQLITE_BLOB) {
        row.emplace_back(std::int64_t{sqlite3_column_int64(statement, column)});
        continue;
      }
      const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement, column));
      row.emplace_back(Bytes(data, data + sqlite3_column_bytes(statement, column)));
    }
  }
  return rows;
}

bool MemoFile::lock(Lock how, std::size_t threads) {
  const auto patience = archive_.catalogue_patience;
  const auto began = std::chrono::steady_clock::now();
  while (flock(lock_.get(), (how == Lock::shared ? LOCK_SH : LOCK_EX) | (patience ? LOCK_NB : 0)) != 0) {
    if (errno != EINTR && errno != EWOULDBLOCK) throw_errno("cannot lock " + path_.string());
    if (patience && std::chrono::steady_clock::now() - began > *patience)
      throw archive::Busy("another command of this user's keeps its catalogue locked");
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  was_ = {};
  try {
    if (archive::FileMark::of(path_).size > 0) {
      connect();
      recall("subject", was_);
    }
  } catch (const DatabaseError& error) {
    if (!error.damage) throw;
    disconnect();
  }
  if (was_.count > archive_.snapshot()->count()) archive_.move_on();
  const archive::SnapshotPtr shown = archive_.snapshot();
  std::vector<std::string> sound(shown->segments.size());
  run_jobs(threads, sound.size(), [&](std::size_t job) {
    const archive::Segment& segment = *shown->segments[job];
    sound[job] = stamp_of(segment);
    if (!was_.sound_files.contains(sound[job])) segment.check();
    if (segment.health().damaged || segment.health().bad_list) sound[job].clear();
  });
  is_ = {terms_of(archive_), shown->cursor(), shown->count(), {sound.begin(), sound.end()}};
  for (const auto& segment : shown->segments) {
    const std::string name = segment->name().text();
    if (segment->is_retired())
      is_.retired[name] =
          stamp_of_files({segment->file(archive::kRetiredEnding), segment->file(archive::kListEnding)});
    if (!segment->is_retired() || was_.seen.contains(name)) is_.seen.insert(name);
  }
  is_.retired_counts = shown->retired();
  is_.roster = archive_.roster()->head();
  is_.keys = is_.roster == was_.roster ? was_.keys : keys_in(*archive_.roster());
  edition_ = shown->edition();
  return is_ == was_;
}

Changes MemoFile::changes() const {
  const archive::SnapshotPtr shown = archive_.snapshot();
  Changes found{.is_all_new = was_.terms.empty(),
                .attached_counts = was_.retired_counts - is_.retired_counts};
  for (const auto& segment : shown->segments) {
    const std::string name = segment->name().text();
    if (segment->is_retired()) {
      if (!was_.retired.contains(name) || was_.retired.at(name) != is_.retired.at(name))
        found.retired.push_back(segment);
    } else if (!(found.attached_counts & RangeSet(segment->name().first, segment->name().end)).empty()) {
      found.has_attached_unseen = found.has_attached_unseen || !was_.seen.contains(name);
      // Version 0.5 left entries with no arrival in those that it mended.
      if (segment->cover().mendings > 0) segment->add_entries_to(found.attached);
    }
  }
  if (found.is_all_new) return found;
  found.arrived = shown->touched_since(was_.cursor);
  for (const auto& segment : found.retired) {
    if (segment->name().end > was_.cursor.count) segment->add_entries_to(found.arrived);
  }
  for (const RangeSet::Range counts : found.attached_counts.ranges()) {
    for (const auto& [log, places] : shown->touched_by(counts))
      found.attached[log] = found.attached[log] | places;
  }
  for (const auto& [device, keys] : is_.keys) {
    if (!was_.keys.contains(device) || was_.keys.at(device) != keys) found.rekeyed.insert(device);
  }
  return found;
}

Changes MemoFile::begin_update(bool afresh) {
  const archive::SnapshotPtr shown = archive_.snapshot();
  if (!afresh && was_.terms == is_.terms && was_.count <= is_.count && shown->knows(was_.cursor)) {
    run(kCacheForUpdates);
    run("BEGIN IMMEDIATE");
    return changes();
  }
  was_ = {};
  std::erase_if(is_.seen, [&](const std::string& name) { return is_.retired.contains(name); });
  disconnect();
  discard();
  connect();
  run("PRAGMA page_size=4096");
  int reserved = kPageSumBytes;
  check(sqlite3_file_control(connection_, "main", SQLITE_FCNTL_RESERVE_BYTES, &reserved));
  run(kCacheForUpdates);
  run("BEGIN IMMEDIATE");
  run("CREATE TABLE memo(name BLOB PRIMARY KEY, value BLOB)");
  check(sqlite3_exec(connection_, tables_, nullptr, nullptr, nullptr));
  return changes();
}

void MemoFile::commit_now_and_then() {
  const std::lock_guard lock(mutex_);
  const auto began = std::chrono::steady_clock::now();
  if (began < commit_at_) return;
  Subject unfinished = is_;
  unfinished.is_finished = false;
  remember("subject", unfinished);
  run("COMMIT");
  run("BEGIN IMMEDIATE");
  commit_at_ = began + kCommitEvery + (std::chrono::steady_clock::now() - began) * kCommitShare;
}

void MemoFile::commit() {
  remember("subject", is_);
  run("COMMIT");
}

}  // namespace meshtime::inquiry
