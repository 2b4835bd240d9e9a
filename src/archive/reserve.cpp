#include "archive/reserve.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sodium.h>
#include <sys/stat.h>
#include <unistd.h>

#include "archive/draft.h"
#include "archive/store.h"
#include "host/os/files.h"
#include "host/os/folder.h"

namespace meshtime::archive {
namespace {

namespace fs = std::filesystem;

/// For a commit, or the rest of what a segment leaves.
constexpr std::uint64_t kLeastBytes = 128 << 10;
/// For the entries at the ends of its logs.
constexpr std::uint64_t kBytesForADevice = 16 << 10;
/// An open file, and what one segment leaves.
constexpr std::size_t kFirstSpares = 2;
/// The notes that are written before anything is retired.
constexpr std::size_t kNoteSpares = 5;
constexpr std::uint64_t kNoteBytes = 16 << 10;
/// The rest are for more segments, in case the room of the first goes to root's share of the disk.
constexpr std::size_t kMostSpares = 23;
constexpr int kMostTries = 3;

fs::path spare_in(const fs::path& folder, std::size_t number) {
  return folder / (number == 0 ? "reserve" : fmt::format("reserve.{}", number));
}

/// None if it has another name too, as in a backup made of links.
std::uint64_t room_of(const fs::path& spare) {
  struct stat found {};
  if (lstat(spare.c_str(), &found) != 0 || !S_ISREG(found.st_mode) || found.st_nlink > 1) return 0;
  return static_cast<std::uint64_t>(std::max(found.st_blocks * S_BLKSIZE, found.st_size));
}

/// An empty file, with its blocks past its end. Where that cannot be had it is full, and written over.
void make_spare(const fs::path& spare, std::uint64_t bytes) {
  const Draft draft(spare.parent_path() / "draft");
  DraftFile(draft.path(), {}, Publish::new_secret).publish();
  const Descriptor file(open(draft.path().c_str(), O_RDWR | O_CLOEXEC));
  write_in_place(file);
  if (fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(bytes)) != 0 ||
      room_of(draft.path()) < bytes) {
    Bytes noise(bytes);  // Zeros take no room on a disk that compresses.
    randombytes_buf(noise.data(), noise.size());
    return publish_file(spare, noise, Publish::replace);
  }
  rename_durably(draft.path(), spare);
}

/// The smallest that has the room, or else the largest. Empty if there is none.
fs::path spare_for(const fs::path& folder, std::uint64_t bytes) {
  std::multimap<std::uint64_t, fs::path> spares;
  // In any other folder, a file of that name is somebody else's.
  for (std::size_t number = 0; number < kMostSpares && !folder.empty() && exists(folder / kAddingLock);
       ++number) {
    if (const std::uint64_t room = room_of(spare_in(folder, number)); room > 0)
      spares.emplace(room, spare_in(folder, number));
  }
  const auto fitting = spares.lower_bound(bytes);
  return spares.empty() ? fs::path() : (fitting == spares.end() ? std::prev(fitting) : fitting)->second;
}

/// Room that a spare of noise gave back might go to somebody else, so its new bytes are made elsewhere.
bool write_over(const fs::path& noise, const std::function<void(const fs::path&)>& fill) try {
  const Draft scratch(fs::temp_directory_path() / "meshtime-draft");
  publish_file(scratch.path(), {}, Publish::new_secret);
  fill(scratch.path());
  const MappedFile made = map_file(scratch.path(), SIZE_MAX);
  write_at(Descriptor(open(noise.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW)), noise, made.bytes, 0);
  fs::resize_file(noise, made.bytes.size());
  return true;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

void keep_reserve(const fs::path& folder, const Segments& segments) try {
  std::uint64_t wanted = 0;
  std::size_t spares = kFirstSpares + kNoteSpares - 1;
  for (const auto& segment : segments) {
    if (segment->is_retired()) continue;
    ++spares;
    wanted = std::max(wanted, kLeastBytes + std::min(2 * segment->bytes(),
                                                     kBytesForADevice * segment->cover().devices.count()));
  }
  for (std::size_t number = 0; wanted > 0 && number < std::min(spares, kMostSpares); ++number) {
    const bool is_extra = number >= kFirstSpares + kNoteSpares;
    const std::uint64_t bytes = number < kFirstSpares || is_extra ? wanted : kNoteBytes;
    if (room_of(spare_in(folder, number)) >= bytes) continue;
    if (room_in(folder).value_or(DiskRoom{}).bytes < (is_extra ? kMostSpares : 1) * 2 * bytes) return;
    make_spare(spare_in(folder, number), bytes);
  }
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next upkeep tries again.
}

void write_with_reserve(const fs::path& folder, const fs::path& file, std::uint64_t bytes,
                        const std::function<void(const fs::path&)>& fill) {
  fs::path spare;
  for (int tries = 1;; ++tries) {
    try {
      const Draft draft(file.parent_path() == folder || file.extension() == OpenFile::kEnding
                            ? file.parent_path() / "draft"
                            : file);
      spare.empty() ? publish_file(draft.path(), {}, Publish::new_secret) : fs::rename(spare, draft.path());
      if (fs::is_empty(draft.path()) || !write_over(draft.path(), fill)) {
        if (!fs::is_empty(draft.path())) fs::resize_file(draft.path(), 0);
        fill(draft.path());
      }
      sync_file(draft.path());
      return rename_durably(draft.path(), file);
    } catch (const std::runtime_error&) {
      spare = spare_for(folder, bytes);
      if (spare.empty() || tries == kMostTries) throw;
    }
  }
}

void publish_note(const fs::path& file, ByteView bytes) {
  const fs::path folder = file.parent_path();
  const std::uint64_t room = room_of(spare_for(folder, bytes.size()));
  room > 0 && room < kLeastBytes ? publish_with_reserve(folder, file, bytes)
                                 : publish_file(file, bytes, Publish::replace);
}

void publish_with_reserve(const fs::path& folder, const fs::path& file, ByteView bytes, bool grows) {
  write_with_reserve(folder, file, grows ? UINT64_MAX : bytes.size(), [&](const fs::path& draft) {
    const Descriptor opened(open(draft.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW));
    if (!opened) throw_errno("cannot write " + file.string());
    write_at(opened, file, bytes, 0);
  });
}

}  // namespace meshtime::archive
