#include "archive/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "archive/draft.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "host/store/raw_file.h"

namespace meshtime::archive {

namespace fs = std::filesystem;

FileMark FileMark::of(const fs::path& file) {
  struct stat found {};
  if (stat(file.c_str(), &found) != 0) return {};
  return {found.st_dev, found.st_ino, static_cast<std::uint64_t>(found.st_size),
          found.st_mtim.tv_sec * 1'000'000'000 + found.st_mtim.tv_nsec};
}

Descriptor lock_within(const fs::path& file, std::chrono::milliseconds patience,
                       std::chrono::milliseconds between_tries) {
  if (!fs::exists(file)) lock_file(file);  // That gives it to the folder's owner.
  // Over NFS, only a file that is open for writing can be locked.
  Descriptor lock(open(file.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (!lock) throw_errno("cannot open " + file.string());
  const auto until = std::chrono::steady_clock::now() + patience;
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK && errno != EINTR) throw_errno("cannot lock " + file.string());
    if (std::chrono::steady_clock::now() >= until) return {};
    std::this_thread::sleep_for(between_tries);
  }
  return lock;
}

std::string text_in(const fs::path& file) {
  constexpr std::uint64_t kMostBytes = 64 << 20;
  const RawFile opened(file);
  return std::string(as_text(opened.read(0, std::min(opened.size(), kMostBytes))));
}

void write_database(const fs::path& file, const std::function<void(Database&)>& fill) {
  publish_file(file, {}, Publish::new_secret);
  Database database(file, Database::Access::device);
  database.begin();
  fill(database);
  database.commit();
}

void write_at(const Descriptor& file, const fs::path& path, ByteView bytes, std::uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t written = pwrite64(file.get(), bytes.data(), bytes.size(), static_cast<off64_t>(offset));
    if (written < 0 && errno == EINTR) continue;
    if (written <= 0) throw_errno("cannot write " + path.string());
    bytes = bytes.subspan(static_cast<std::size_t>(written));
    offset += static_cast<std::uint64_t>(written);
  }
}

void sync_file(const fs::path& file) {
  const Descriptor opened(open(file.c_str(), O_RDWR | O_CLOEXEC));
  if (!opened || fsync(opened.get()) != 0) throw_errno("cannot write " + file.string());
}

void sync_if_there(const fs::path& path) {
  const Descriptor opened(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (opened ? fsync(opened.get()) != 0 && errno != EINVAL : errno != ENOENT)
    throw_errno("cannot write " + path.string());
}

void copy_durably(const fs::path& from, const fs::path& to) {
  const Draft draft(to);
  publish_file(draft.path(), {}, Publish::new_secret);
  copy_raw(from, draft.path());
  sync_file(draft.path());
  rename_durably(draft.path(), to);
}

void drop_from_cache(const fs::path& file) {
  if (const Descriptor opened(open(file.c_str(), O_RDONLY | O_CLOEXEC)); opened)
    posix_fadvise(opened.get(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace meshtime::archive
