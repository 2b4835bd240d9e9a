#include "lab/device/volatile_writes.h"

#include <gtest/gtest.h>
#include <sqlite3.h>

#include <csignal>

#include "host/os/test_folder.h"

namespace meshtime::lab::processes {
namespace {

/// Runs statements on a connection that is never closed, and returns the last value that they select.
std::string run_sql(const std::filesystem::path& file, const std::string& sql) {
  sqlite3* connection = nullptr;
  sqlite3_open(file.c_str(), &connection);
  std::string last;
  const auto keep = [](void* into, int /*columns*/, char** values, char** /*names*/) {
    *static_cast<std::string*>(into) = values[0];
    return 0;
  };
  const std::string all =
      "PRAGMA locking_mode=EXCLUSIVE; PRAGMA journal_mode=WAL; PRAGMA cache_size=2;" + sql;
  if (sqlite3_exec(connection, all.c_str(), keep, &last, nullptr) != SQLITE_OK)
    return sqlite3_errmsg(connection);
  return last;
}

void write_and_die(const std::filesystem::path& file) {
  hold_unsynced_writes();
  const std::string seen =
      run_sql(file,
              "PRAGMA synchronous=FULL; CREATE TABLE t(name, bulk);"
              "INSERT INTO t VALUES('synced', randomblob(300000));"
              "PRAGMA synchronous=OFF; INSERT INTO t VALUES('unsynced', randomblob(300000));"
              "SELECT sum(length(hex(bulk))) FROM t");
  if (seen == "1200000") (void)raise(SIGKILL);
}

TEST(VolatileWrites, AreReadBackButOnlySyncedOnesSurviveAKill) {
  const TestFolder folder;
  const std::filesystem::path file = folder.path / "test.db";
  EXPECT_EXIT(write_and_die(file), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(run_sql(file, "PRAGMA integrity_check; SELECT group_concat(name) FROM t"), "synced");
}

}  // namespace
}  // namespace meshtime::lab::processes
