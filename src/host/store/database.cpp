#include "host/store/database.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sqlite3.h>

#include <mutex>
#include <optional>

#include "common/base/codec.h"
#include "common/crypto/crypto.h"
#include "host/os/descriptor.h"

namespace meshtime {
namespace {

constexpr std::int64_t kVersion = 1;
/// The application id repeats the version, so that a flipped bit cannot pass for a newer format.
constexpr std::int64_t kApplication = 0x4D540000;

// One connection with an exclusive lock needs no shared-memory index, and cannot race a checkpoint.
constexpr const char* kSettings =
    "PRAGMA locking_mode=EXCLUSIVE; PRAGMA cache_size=64; PRAGMA trusted_schema=OFF;"
    "PRAGMA cell_size_check=ON";
constexpr const char* kWriterSettings =
    "PRAGMA page_size=1024;"  // Larger pages would waste more of the file.
    "PRAGMA synchronous=FULL; PRAGMA secure_delete=FAST; PRAGMA journal_mode=WAL;"
    "PRAGMA journal_size_limit=1048576";
// With row ids, since a table without them gives all but small values an overflow page of their own.
constexpr const char* kSchema =
    "BEGIN; CREATE TABLE item(key BLOB NOT NULL UNIQUE, value BLOB, sum INTEGER);"
    "PRAGMA user_version=1; PRAGMA application_id=0x4D540001; COMMIT";

std::int64_t checksum(const Row& row) {
  Writer both;
  both.reserve(row.key.size() + row.value.size() + 4);
  both.sized(row.key);
  both.raw(row.value);
  const Digest digest = sha256(both.view());
  return static_cast<std::int32_t>(Reader(digest).word<std::uint32_t>());
}

std::string uri_of(const std::filesystem::path& file, bool writes) {
  std::string uri = "file:";
  for (const char next : file.string()) uri += fmt::format("%{:02x}", static_cast<std::uint8_t>(next));
  // By default SQLite trusts that a write cut short spares the rest of its sector, where earlier commits are.
  if (writes) return uri + "?psow=0";
  // A reader takes no locks, and makes no log where there is none.
  std::error_code error;
  const bool logged = std::filesystem::exists(log_of(file), error) && !std::filesystem::is_empty(file, error);
  return uri + (logged ? "?vfs=unix-none" : "?immutable=1");
}

}  // namespace

/// One use of a prepared statement.
class Database::Query {
 public:
  Query(Database& database, const char* sql) : database_(database) {
    auto& prepared = database.prepared_[sql];
    if (!prepared) {
      database.check(sqlite3_prepare_v2(database.connection_.get(), sql, -1, &statement_, nullptr));
      prepared.reset(statement_);
    }
    statement_ = prepared.get();
  }
  ~Query() { sqlite3_reset(statement_); }
  Query(const Query&) = delete;
  Query& operator=(const Query&) = delete;

  Query& bind(const Bytes& bytes) {
    const void* data = bytes.empty() ? static_cast<const void*>("") : bytes.data();
    database_.check(sqlite3_bind_blob64(statement_, ++bound_, data, bytes.size(), SQLITE_STATIC));
    return *this;
  }
  Query& bind(std::int64_t number) {
    database_.check(sqlite3_bind_int64(statement_, ++bound_, number));
    return *this;
  }
  bool step() {
    const int code = sqlite3_step(statement_);
    if (code != SQLITE_ROW && code != SQLITE_DONE) database_.check(code);
    return code == SQLITE_ROW;
  }
  std::int64_t number(int column) { return sqlite3_column_int64(statement_, column); }
  Bytes bytes(int column) {
    const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(statement_, column));
    return {data, data + sqlite3_column_bytes(statement_, column)};
  }
  /// The row whose key, value and sum are the first columns, unless it is damaged.
  std::optional<Row> row() {
    Row found{bytes(0), bytes(1)};
    if (checksum(found) != number(2)) return std::nullopt;
    return found;
  }

 private:
  Database& database_;
  sqlite3_stmt* statement_ = nullptr;
  int bound_ = 0;
};

void Database::Close::operator()(sqlite3* connection) const { sqlite3_close_v2(connection); }
void Database::Close::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

void configure_sqlite() {
  static std::once_flag once;
  std::call_once(once, [] {
    sqlite3_config(SQLITE_CONFIG_LOOKASIDE, 0, 0);
    sqlite3_config(SQLITE_CONFIG_PAGECACHE, nullptr, 0, 0);
    sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
  });
}

std::filesystem::path log_of(std::filesystem::path file) { return file += "-wal"; }

Database::Database(const std::filesystem::path& file, Access access)
    : file_(std::filesystem::absolute(file)) {
  configure_sqlite();
  const bool writes = access == Access::write;
  // SQLite would let everyone read a new file. Its log takes the mode of the file.
  if (writes && !Descriptor(open(file_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600))) {
    throw DatabaseError(fmt::format("cannot open {}: {}", file_.string(), errno_text()), false);
  }
  sqlite3* opened = nullptr;
  const int flags =
      SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_URI | (writes ? SQLITE_OPEN_READWRITE : SQLITE_OPEN_READONLY);
  const int code = sqlite3_open_v2(uri_of(file_, writes).c_str(), &opened, flags, nullptr);
  connection_.reset(opened);
  check(code);
  check(sqlite3_db_config(opened, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr));
  run(kSettings);
  if (writes) run(kWriterSettings);
  const auto note_length = [](void* pages, sqlite3* /*connection*/, const char* /*name*/, int length) {
    *static_cast<int*>(pages) = length;
    return SQLITE_OK;
  };
  sqlite3_wal_hook(opened, note_length, &log_pages_);
  check_format();
}

void Database::check_format() {
  Query version(*this, "PRAGMA user_version");
  Query application(*this, "PRAGMA application_id");
  application.step();
  version.step();
  if (version.number(0) > kVersion && application.number(0) == kApplication + version.number(0)) {
    throw DatabaseError(
        fmt::format("{} is in version {} of the store's format, and this program knows version {}",
                    file_.string(), version.number(0), kVersion),
        false);
  }
  has_table_ = Query(*this, "SELECT 1 FROM sqlite_schema").step();
}

void Database::check(int code) const {
  if (code == SQLITE_OK) return;
  // The statements are fixed, so a plain error means that the schema is not the one that was written. The
  // file has been opened for writing, so only its header can make it read-only.
  const bool damage =
      code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR || code == SQLITE_READONLY;
  std::string message = fmt::format("{}: {}", file_.string(), sqlite3_errmsg(connection_.get()));
  if (const int cause = sqlite3_system_errno(connection_.get());
      cause != 0 && (code == SQLITE_IOERR || code == SQLITE_CANTOPEN)) {
    message += fmt::format(" ({})", std::generic_category().message(cause));
  }
  throw DatabaseError(message, damage);
}

void Database::run(const char* script) {
  check(sqlite3_exec(connection_.get(), script, nullptr, nullptr, nullptr));
}

void Database::begin() {
  if (!has_table_) run(kSchema);
  has_table_ = true;
  Query(*this, "BEGIN").step();
}

void Database::commit() { Query(*this, "COMMIT").step(); }

void Database::put(const Row& row) {
  Query(*this, "INSERT INTO item VALUES(?1, ?2, ?3) ON CONFLICT(key) DO UPDATE SET value = ?2, sum = ?3")
      .bind(row.key)
      .bind(row.value)
      .bind(checksum(row))
      .step();
}

void Database::erase(const Bytes& key) { Query(*this, "DELETE FROM item WHERE key = ?").bind(key).step(); }

std::vector<Row> Database::read(const KeyRange& range, std::vector<Bytes>& damaged) {
  std::vector<Row> rows;
  if (!has_table_) return rows;
  Query query(*this, range.descending
                         ? "SELECT key, value, sum FROM item WHERE key >= ? AND key < ? ORDER BY key DESC"
                         : "SELECT key, value, sum FROM item WHERE key >= ? AND key < ? ORDER BY key");
  query.bind(range.from).bind(range.to);
  while (rows.size() < range.limit && query.step()) {
    if (auto row = query.row()) {
      rows.push_back(std::move(*row));
    } else {
      damaged.push_back(query.bytes(0));
    }
  }
  return rows;
}

bool Database::scan(std::int64_t& next, const std::function<void(Row)>& visit) {
  std::optional<Query> query;
  for (;;) {
    try {
      if (!query) query.emplace(*this, "SELECT key, value, sum, rowid FROM item WHERE rowid >= ?").bind(next);
      if (!query->step()) return true;
    } catch (const DatabaseError&) {
      return false;
    }
    auto row = query->row();
    if (!row) continue;
    if (const std::int64_t id = query->number(3); id >= next && id - next < 1LL << 32U) next = id + 1;
    visit(std::move(*row));
  }
}

void Database::salvage(const std::function<void(Row)>& visit) {
  // Row ids need no index. Step past a broken page one id at a time, then in growing strides.
  constexpr int kTriesPerStride = 512;
  std::int64_t next = 0;
  for (int failures = 0; has_table_ && failures < 40 * kTriesPerStride; ++failures) {
    const std::int64_t from = next;
    if (scan(next, visit)) return;
    if (next != from) failures = 0;
    next += 1LL << (failures / kTriesPerStride);
  }
}

std::int64_t Database::checkpoint() {
  int pages = 0;
  // If the copy fails, as on a full disk, the log simply stays.
  const int code =
      sqlite3_wal_checkpoint_v2(connection_.get(), nullptr, SQLITE_CHECKPOINT_PASSIVE, &pages, nullptr);
  log_pages_ = 0;
  return code == SQLITE_OK ? pages : -1;
}

void Database::empty_log() {
  check(sqlite3_wal_checkpoint_v2(connection_.get(), nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr));
  log_pages_ = 0;
}

}  // namespace meshtime
