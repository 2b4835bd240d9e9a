#include "host/store/raw_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include <fstream>

#include "common/base/text.h"

namespace meshtime {

ReadOutcome read_patiently(const std::function<bool()>& read, std::uint64_t file_bytes,
                           const std::function<bool(std::uint64_t offset)>& read_byte) {
  constexpr int kTries = 10;
  constexpr std::uint64_t kSteps = 7;
  std::vector<std::uint64_t> sound;
  for (std::uint64_t step = 0; step <= kSteps && file_bytes > 0; ++step)
    sound.push_back((file_bytes - 1) * step / kSteps);
  for (int tries = 0; tries < kTries; ++tries) {
    if (read()) return ReadOutcome::done;
    std::erase_if(sound, [&](std::uint64_t offset) { return !read_byte(offset); });
  }
  return sound.empty() ? ReadOutcome::disk_fails : ReadOutcome::bad_sector;
}

RawFile::RawFile(const std::filesystem::path& path)
    : path_(path), file_(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
  if (!file_ && errno == ENOENT) return;
  struct stat status {};
  if (!file_ || fstat(file_.get(), &status) != 0) throw_errno("cannot read " + path.string());
  size_ = static_cast<std::uint64_t>(status.st_size);
}

std::optional<Bytes> RawFile::read_twice(std::uint64_t offset, std::size_t count) const {
  std::array<Bytes, 2> both{Bytes(count), Bytes(count)};
  const auto held = std::min<std::uint64_t>(count, size_ - std::min(size_, offset));
  errno = EIO;
  for (Bytes& bytes : both) {
    if (held > 0 &&
        std::cmp_not_equal(pread(file_.get(), bytes.data(), held, static_cast<off_t>(offset)), held))
      return std::nullopt;
  }
  return both[0] == both[1] ? std::optional(std::move(both[0])) : std::nullopt;
}

Bytes RawFile::read_sector(std::uint64_t offset, std::size_t count) const {
  std::optional<Bytes> bytes;
  const ReadOutcome reading =
      read_patiently([&] { return (bytes = read_twice(offset, count)).has_value(); }, size_,
                     [&](std::uint64_t at) {
                       posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
                       return read_twice(at, 1).has_value();
                     });
  if (reading == ReadOutcome::disk_fails) throw_errno("cannot read " + path_.string());
  has_bad_sector_ = has_bad_sector_ || reading == ReadOutcome::bad_sector;
  return std::move(bytes).value_or(Bytes(count));
}

Bytes RawFile::read(std::uint64_t offset, std::size_t count) const {
  constexpr std::size_t kSectorBytes = 4096;
  Bytes bytes = read_twice(offset, count).value_or(Bytes());
  while (bytes.size() < count) {
    const Bytes next = read_sector(offset + bytes.size(), std::min(kSectorBytes, count - bytes.size()));
    bytes.insert(bytes.end(), next.begin(), next.end());
  }
  return bytes;
}

void copy_raw(const std::filesystem::path& from, const std::filesystem::path& to) {
  constexpr std::uint64_t kStepBytes = 256 << 10;
  const RawFile file(from);
  std::ofstream copy(to, std::ios::binary);
  for (std::uint64_t at = 0; at < file.size(); at += kStepBytes)
    copy << as_text(file.read(at, std::min(kStepBytes, file.size() - at)));
  if (!copy.flush()) throw_errno("cannot copy " + from.string() + " to " + to.parent_path().string());
}

}  // namespace meshtime
