#include "host/store/page_sums.h"

#include <sqlite3.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <new>
#include <vector>

#include "common/base/codec.h"
#include "host/store/raw_file.h"

namespace meshtime {
namespace {

constexpr std::size_t kSumAt = kPageBytes - kPageSumBytes;
constexpr int kPageInt = kPageBytes;

std::uint64_t sum_of(ByteView page, std::uint64_t number) {
  return XXH3_64bits_withSeed(page.data(), kSumAt, number);
}

/// The header says so twice, by its reserved bytes and by its version, so one flipped bit cannot hide it.
bool says_it_has_sums(ByteView header) {
  return header[20] == kPageSumBytes || (header[63] == kSummedVersion && header[71] == kSummedVersion);
}

/// The file of the layer below follows this in memory.
struct File : sqlite3_file {
  bool is_database = false;
  bool summed = false;
  bool mended = false;
  bool failing = false;
  /// That of each page as it was last written, or else first read. Zero if it has been neither.
  std::vector<std::uint64_t> sums;
};

File& ours(sqlite3_file* file) { return *static_cast<File*>(file); }
sqlite3_file* below(sqlite3_file* file) { return reinterpret_cast<sqlite3_file*>(&ours(file) + 1); }

template <auto Method, class... Arguments>
int pass(sqlite3_file* file, Arguments... arguments) {
  return (below(file)->pMethods->*Method)(below(file), arguments...);
}

std::uint64_t& sum_at(File& state, sqlite3_int64 offset) {
  const auto page = static_cast<std::size_t>(offset / kPageInt);
  if (page >= state.sums.size()) state.sums.resize(page + 1);
  return state.sums[page];
}

/// SQLite takes any read that fails with EIO for damage, which only a bad sector is.
int read_once(sqlite3_file* file, void* data, int size, sqlite3_int64 offset) {
  const auto is_read = [](int code) { return code == SQLITE_OK || code == SQLITE_IOERR_SHORT_READ; };
  int code = pass<&sqlite3_io_methods::xRead>(file, data, size, offset);
  if (is_read(code)) return code;
  sqlite3_int64 end = 0;
  pass<&sqlite3_io_methods::xFileSize>(file, &end);
  const ReadOutcome reading = read_patiently(
      [&] { return is_read(code = pass<&sqlite3_io_methods::xRead>(file, data, size, offset)); },
      static_cast<std::uint64_t>(end),
      [&](std::uint64_t at) {
        std::uint8_t byte = 0;
        return is_read(pass<&sqlite3_io_methods::xRead>(file, &byte, 1, static_cast<sqlite3_int64>(at)));
      });
  if (reading != ReadOutcome::disk_fails) return code;
  ours(file).failing = true;
  return SQLITE_IOERR_READ;
}

/// For what has no sum of ours. SQLite would take a bad read of a journal for its end, and drop the rest.
int read_twice(sqlite3_file* file, void* data, int size, sqlite3_int64 offset) {
  Bytes first(static_cast<std::size_t>(size));
  const int code = read_once(file, first.data(), size, offset);
  if (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ) return code;
  const bool same = read_once(file, data, size, offset) == code &&
                    std::equal(first.begin(), first.end(), static_cast<std::uint8_t*>(data));
  return same ? code : SQLITE_IOERR_READ;
}

int read_file(sqlite3_file* file, void* data, int size, sqlite3_int64 offset) {
  File& state = ours(file);
  if (!state.is_database || (offset > 0 && !state.summed)) return read_twice(file, data, size, offset);
  std::array<std::uint8_t, kPageBytes> page{};
  const sqlite3_int64 within = offset % kPageInt;
  // SQLite glances at the header before it rolls back a commit, in which a power cut may have ruined it.
  const bool glance = offset == 0 && size < kPageInt;
  const int code = (state.summed ? read_once : read_twice)(file, page.data(), kPageInt, offset - within);
  if (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ) {
    std::fill_n(static_cast<std::uint8_t*>(data), size, 0);
    return glance ? SQLITE_OK : code;
  }
  state.summed = state.summed || says_it_has_sums(page);
  if (!state.summed) return read_twice(file, data, size, offset);
  if (within + size > kPageInt) return SQLITE_CORRUPT;
  const auto number = static_cast<std::uint64_t>(offset / kPageInt + 1);
  if (!has_its_sum(page, number)) {
    if (mend_one_bit(page, [&] { return has_its_sum(page, number); })) {
      state.mended = true;
    } else if (!glance) {
      return SQLITE_CORRUPT;
    }
  }
  if (!glance && sum_at(state, offset) == 0) sum_at(state, offset) = sum_of(page, number);
  std::copy_n(page.begin() + within, size, static_cast<std::uint8_t*>(data));
  return SQLITE_OK;
}

int write_file(sqlite3_file* file, const void* data, int size, sqlite3_int64 offset) {
  // The sum goes into SQLite's own copy, as in its cksumvfs, so that the journal gets it too.
  const std::span page(static_cast<std::uint8_t*>(const_cast<void*>(data)), static_cast<std::size_t>(size));
  File& state = ours(file);
  if (state.is_database && size == kPageInt) {
    state.summed = state.summed || (offset == 0 && says_it_has_sums(page));
    Writer sum;
    sum.word(sum_at(state, offset) = sum_of(page, static_cast<std::uint64_t>(offset / kPageInt + 1)));
    if (state.summed) std::ranges::copy(sum.view(), page.begin() + kSumAt);
  }
  return pass<&sqlite3_io_methods::xWrite>(file, data, size, offset);
}

int truncate_file(sqlite3_file* file, sqlite3_int64 size) {
  std::vector<std::uint64_t>& sums = ours(file).sums;
  sums.resize(std::min(sums.size(), static_cast<std::size_t>(size / kPageInt)));
  return pass<&sqlite3_io_methods::xTruncate>(file, size);
}

int close_file(sqlite3_file* file) {
  ours(file).sums = std::vector<std::uint64_t>();
  return pass<&sqlite3_io_methods::xClose>(file);
}

bool is_as_left(sqlite3_file* file) {
  const File& state = ours(file);
  std::array<std::uint8_t, kPageBytes> page{};
  for (std::size_t each = 0; each < state.sums.size(); ++each) {
    const auto offset = static_cast<sqlite3_int64>(each) * kPageInt;
    if (state.sums[each] != 0 && (read_once(file, page.data(), kPageInt, offset) != SQLITE_OK ||
                                  sum_of(page, each + 1) != state.sums[each] || !has_its_sum(page, each + 1)))
      return false;
  }
  return state.summed;
}

int control_file(sqlite3_file* file, int operation, void* argument) {
  if (operation == kAskIfAsLeft) {
    *static_cast<bool*>(argument) = is_as_left(file);
    return SQLITE_OK;
  }
  if (operation != kAskIfMended && operation != kAskIfFailing)
    return pass<&sqlite3_io_methods::xFileControl>(file, operation, argument);
  *static_cast<bool*>(argument) = operation == kAskIfMended ? ours(file).mended : ours(file).failing;
  return SQLITE_OK;
}

constexpr sqlite3_io_methods kMethods = {
    .iVersion = 1,
    .xClose = close_file,
    .xRead = read_file,
    .xWrite = write_file,
    .xTruncate = truncate_file,
    .xSync = pass<&sqlite3_io_methods::xSync>,
    .xFileSize = pass<&sqlite3_io_methods::xFileSize>,
    .xLock = pass<&sqlite3_io_methods::xLock>,
    .xUnlock = pass<&sqlite3_io_methods::xUnlock>,
    .xCheckReservedLock = pass<&sqlite3_io_methods::xCheckReservedLock>,
    .xFileControl = control_file,
    .xSectorSize = pass<&sqlite3_io_methods::xSectorSize>,
    .xDeviceCharacteristics = pass<&sqlite3_io_methods::xDeviceCharacteristics>};

sqlite3_vfs* layer_below() {
  static sqlite3_vfs* const layer = sqlite3_vfs_find(nullptr);
  return layer;
}

int open_file(sqlite3_vfs* /*layer*/, const char* name, sqlite3_file* room, int flags, int* opened_as) {
  File* file = new (room) File{{nullptr}, (flags & SQLITE_OPEN_MAIN_DB) != 0};
  const int code = layer_below()->xOpen(layer_below(), name, below(file), flags, opened_as);
  if (code == SQLITE_OK) file->pMethods = &kMethods;
  return code;
}

}  // namespace

bool has_its_sum(ByteView page, std::uint64_t number) {
  return Reader(page.subspan(kSumAt)).word<std::uint64_t>() == sum_of(page, number);
}

bool mend_one_bit(std::span<std::uint8_t> bytes, const std::function<bool()>& is_sound) {
  if (is_sound()) return true;
  for (std::uint8_t& byte : bytes) {
    for (unsigned bit = 1; bit < 256; bit *= 2) {
      byte ^= static_cast<std::uint8_t>(bit);
      if (is_sound()) return true;
      byte ^= static_cast<std::uint8_t>(bit);
    }
  }
  return false;
}

const char* page_sum_layer() {
  static sqlite3_vfs layer = *layer_below();
  static const char* const name = [] {
    layer.zName = "meshtime-page-sums";
    layer.szOsFile += static_cast<int>(sizeof(File));
    layer.xOpen = open_file;
    sqlite3_vfs_register(&layer, 0);
    return layer.zName;
  }();
  return name;
}

}  // namespace meshtime
