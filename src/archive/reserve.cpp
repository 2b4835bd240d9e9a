#include "archive/reserve.h"

#include <sodium.h>

#include "host/os/files.h"
#include "host/os/folder.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReserveFile = "reserve";
/// For a commit and a new file, with their journals.
constexpr std::uint64_t kLeastBytes = 128 << 10;
/// For the entries at the ends of its logs.
constexpr std::uint64_t kBytesForADevice = 16 << 10;

}  // namespace

void keep_reserve(const fs::path& folder, const Segments& segments) try {
  std::uint64_t wanted = 0;
  for (const auto& segment : segments) {
    if (segment->is_retired()) continue;
    wanted = std::max(wanted, kLeastBytes + std::min(2 * segment->bytes(),
                                                     kBytesForADevice * segment->cover().devices.count()));
  }
  if (FileMark::of(folder / kReserveFile).size >= wanted ||
      room_in(folder).value_or(DiskRoom{}).bytes < 2 * wanted)
    return;
  Bytes noise(wanted);  // Zeros take no room on a disk that compresses.
  randombytes_buf(noise.data(), noise.size());
  publish_file(folder / kReserveFile, noise, Publish::replace);
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next upkeep tries again.
}

void with_reserve(const fs::path& folder, std::uint64_t bytes, const std::function<void()>& write) try {
  write();
} catch (const std::runtime_error&) {
  const std::uint64_t kept = FileMark::of(folder / kReserveFile).size;
  if (kept == 0 || room_in(folder).value_or(DiskRoom{}).bytes > kept) throw;
  fs::resize_file(folder / kReserveFile, kept - std::min(kept, bytes));
  write();
}

}  // namespace meshtime::archive
