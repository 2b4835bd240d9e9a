#include "lab/device/volatile_writes.h"

#include <sqlite3.h>

#include <algorithm>
#include <memory>
#include <new>
#include <utility>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/error.h"
#include "host/store/database.h"

namespace meshtime::lab::processes {
namespace {

/// SQLite's own writes are no longer, and its Unix layer takes less than twice this at once.
constexpr std::size_t kLongestWrite = 65'536;

struct Write {
  sqlite3_int64 offset = 0;
  Bytes bytes;

  [[nodiscard]] sqlite3_int64 end() const { return offset + static_cast<sqlite3_int64>(bytes.size()); }
};

/// The system's own file object follows this one in memory.
struct File : sqlite3_file {
  std::vector<Write> unsynced;

  sqlite3_file* real() { return reinterpret_cast<sqlite3_file*>(this + 1); }
};

File& file_of(sqlite3_file* file) { return *static_cast<File*>(file); }

sqlite3_vfs* system_vfs() {
  static sqlite3_vfs* const vfs = sqlite3_vfs_find(nullptr);
  return vfs;
}

/// Passes a method on to the real file.
template <auto Method, class... Arguments>
int pass(sqlite3_file* file, Arguments... arguments) {
  sqlite3_file* real = file_of(file).real();
  return (real->pMethods->*Method)(real, arguments...);
}

int flush(sqlite3_file* file) {
  // After a failure the rest are lost, as they may be after a failed sync.
  for (const Write& write : std::exchange(file_of(file).unsynced, {})) {
    const int size = static_cast<int>(write.bytes.size());
    const int code = pass<&sqlite3_io_methods::xWrite>(file, write.bytes.data(), size, write.offset);
    if (code != SQLITE_OK) return code;
  }
  return SQLITE_OK;
}

int write_file(sqlite3_file* file, const void* data, int size, sqlite3_int64 offset) {
  std::vector<Write>& unsynced = file_of(file).unsynced;
  const ByteView bytes(static_cast<const std::uint8_t*>(data), static_cast<std::size_t>(size));
  if (unsynced.empty() || unsynced.back().end() != offset ||
      unsynced.back().bytes.size() + bytes.size() > kLongestWrite) {
    unsynced.push_back({offset, {}});
  }
  unsynced.back().bytes.insert(unsynced.back().bytes.end(), bytes.begin(), bytes.end());
  return SQLITE_OK;
}

int size_of_file(sqlite3_file* file, sqlite3_int64* size) {
  const int code = pass<&sqlite3_io_methods::xFileSize>(file, size);
  for (const Write& write : file_of(file).unsynced) *size = std::max(*size, write.end());
  return code;
}

int read_file(sqlite3_file* file, void* data, int size, sqlite3_int64 offset) {
  int code = pass<&sqlite3_io_methods::xRead>(file, data, size, offset);
  for (const Write& write : file_of(file).unsynced) {
    if (code == SQLITE_IOERR_SHORT_READ && write.end() >= offset + size) code = SQLITE_OK;
    const sqlite3_int64 from = std::max(offset, write.offset);
    const sqlite3_int64 to = std::min(offset + size, write.end());
    if (from >= to) continue;
    std::copy_n(write.bytes.begin() + (from - write.offset), to - from,
                static_cast<std::uint8_t*>(data) + (from - offset));
  }
  return code;
}

int sync_file(sqlite3_file* file, int flags) {
  const int code = flush(file);
  return code != SQLITE_OK ? code : pass<&sqlite3_io_methods::xSync>(file, flags);
}

int truncate_file(sqlite3_file* file, sqlite3_int64 size) {
  for (Write& write : file_of(file).unsynced) {
    if (write.end() > size)
      write.bytes.resize(static_cast<std::size_t>(std::max<sqlite3_int64>(size - write.offset, 0)));
  }
  std::erase_if(file_of(file).unsynced, [](const Write& write) { return write.bytes.empty(); });
  return pass<&sqlite3_io_methods::xTruncate>(file, size);
}

int close_file(sqlite3_file* file) {
  flush(file);
  const int code = pass<&sqlite3_io_methods::xClose>(file);
  std::destroy_at(&file_of(file));
  return code;
}

// Version 1 has no shared memory, which the store's exclusive lock does not need, and no mapped reads.
constexpr sqlite3_io_methods kMethods = {
    .iVersion = 1,
    .xClose = close_file,
    .xRead = read_file,
    .xWrite = write_file,
    .xTruncate = truncate_file,
    .xSync = sync_file,
    .xFileSize = size_of_file,
    .xLock = pass<&sqlite3_io_methods::xLock>,
    .xUnlock = pass<&sqlite3_io_methods::xUnlock>,
    .xCheckReservedLock = pass<&sqlite3_io_methods::xCheckReservedLock>,
    .xFileControl = pass<&sqlite3_io_methods::xFileControl>,
    .xSectorSize = pass<&sqlite3_io_methods::xSectorSize>,
    .xDeviceCharacteristics = pass<&sqlite3_io_methods::xDeviceCharacteristics>};

int open_file(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* room, int flags, int* opened_as) {
  File& file = *new (room) File{};
  const int code = system_vfs()->xOpen(system_vfs(), name, file.real(), flags, opened_as);
  if (file.real()->pMethods != nullptr) file.pMethods = &kMethods;
  return code;
}

}  // namespace

void hold_unsynced_writes() {
  configure_sqlite();
  static sqlite3_vfs holding = *system_vfs();
  holding.zName = "meshtime-volatile";
  holding.szOsFile = static_cast<int>(sizeof(File)) + system_vfs()->szOsFile;
  holding.xOpen = open_file;
  ensure(sqlite3_vfs_register(&holding, 1) == SQLITE_OK, "SQLite takes a file layer");
}

}  // namespace meshtime::lab::processes
