// One SQLite connection to a table of checksummed rows.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <stdexcept>
#include <vector>

#include "common/base/disk.h"

struct sqlite3;
struct sqlite3_stmt;

namespace meshtime {

struct DatabaseError : std::runtime_error {
  DatabaseError(const std::string& message, bool is_damage)
      : std::runtime_error(message), damage(is_damage) {}
  bool damage;  ///< The file's structure is broken, so trying again will not help.
};

/// Every call may throw DatabaseError. Closing rolls back an open transaction.
class Database {
 public:
  enum class Access { read, write };
  static constexpr std::size_t kPageBytes = 4096;

  /// With `write`, makes the file if there is none. With `read`, changes nothing.
  Database(const std::filesystem::path& file, Access access);

  void begin();
  /// Durable on return.
  void commit();
  void put(const Row& row);
  bool put_if_absent(const Row& row);
  void erase(const Bytes& key);
  /// Leaves out rows for whose key `skip` holds, and damaged rows, whose keys it adds to `damaged`.
  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged,
                        const std::function<bool(ByteView key)>& skip = {});
  /// Reads the whole file, and throws if its structure is broken anywhere.
  void check_structure();

  /// Whether the file says that its latest commits may be in a commit log.
  [[nodiscard]] bool needs_commit_log() const { return needs_commit_log_; }
  void set_needs_commit_log(bool needs);

  /// The space inside the file that erased rows have left.
  std::uint64_t free_bytes();
  /// Gives that much of it back to the file system.
  void shrink(std::uint64_t bytes);

  /// Copies the write-ahead log into the file. The next commit writes over the log from its start.
  void checkpoint();
  /// The same, and leaves the log empty.
  void empty_log();

 private:
  struct Close {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };
  class Query;

  void check(int code) const;
  void run(const char* script);
  void check_format();
  [[noreturn]] void fail(const std::string& how) const;

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, Close> connection_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, Close>> prepared_;
  bool has_table_ = false;
  bool needs_commit_log_ = false;
};

/// The checksum that is stored with a row.
std::int64_t row_checksum(const Row& row);

/// Turns off the pools that would cost each process 2 MB. Call it before any other use of SQLite.
void configure_sqlite();

/// The write-ahead log that belongs to a database file.
std::filesystem::path log_of(std::filesystem::path file);

}  // namespace meshtime
