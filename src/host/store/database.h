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

  /// With `write`, makes the file if there is none. With `read`, changes nothing.
  Database(const std::filesystem::path& file, Access access);

  void begin();
  /// Durable on return.
  void commit();
  void put(const Row& row);
  void erase(const Bytes& key);
  std::vector<Row> read(const KeyRange& range, std::vector<Bytes>& damaged);
  void salvage(const std::function<void(Row)>& visit);

  /// Copies the write-ahead log into the file, and returns how many sound pages it held, or -1 if that
  /// failed.
  std::int64_t checkpoint();
  /// The same, and leaves the log empty.
  void empty_log();
  /// The log's length in pages, as of the last commit or checkpoint.
  [[nodiscard]] int log_pages() const { return log_pages_; }

 private:
  struct Close {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };
  class Query;

  void check(int code) const;
  void run(const char* script);
  void check_format();
  /// Visits sound rows from the id `next` on, and advances it. False if damage stopped it.
  bool scan(std::int64_t& next, const std::function<void(Row)>& visit);

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, Close> connection_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, Close>> prepared_;
  bool has_table_ = false;
  int log_pages_ = 0;
};

/// Turns off the pools that would cost each process 2 MB. Call it before any other use of SQLite.
void configure_sqlite();

/// The write-ahead log that belongs to a database file.
std::filesystem::path log_of(std::filesystem::path file);

}  // namespace meshtime
