#include "host/store/raw_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

namespace meshtime {

RawFile::RawFile(const std::filesystem::path& path)
    : file_(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {
  if (!file_ && errno == ENOENT) return;
  struct stat status {};
  if (!file_ || fstat(file_.get(), &status) != 0) throw_errno("cannot read " + path.string());
  size_ = static_cast<std::uint64_t>(status.st_size);
}

Bytes RawFile::read(std::uint64_t offset, std::size_t count) const {
  if (offset >= size_) return {};
  Bytes bytes(count);
  const ssize_t got = pread(file_.get(), bytes.data(), count, static_cast<off_t>(offset));
  bytes.resize(static_cast<std::size_t>(std::max<ssize_t>(got, 0)));
  return bytes;
}

void allocate_file(const std::filesystem::path& path, std::uint64_t bytes) {
  const Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (file) errno = posix_fallocate(file.get(), 0, static_cast<off_t>(bytes));
  if (errno != 0) throw_errno("cannot make " + path.string());
}

bool allocate_ahead(const Descriptor& file, std::uint64_t bytes) {
  const off_t end = lseek(file.get(), 0, SEEK_END);
  if (fallocate(file.get(), FALLOC_FL_KEEP_SIZE, end, static_cast<off_t>(bytes)) == 0) return true;
  // File systems for raw flash cannot set space aside. There, seeing it free must do.
  struct statvfs disk {};
  return errno == EOPNOTSUPP && fstatvfs(file.get(), &disk) == 0 &&
         disk.f_bavail * disk.f_frsize >= 2 * bytes;
}

}  // namespace meshtime
