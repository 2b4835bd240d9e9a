#include "host/store/unstarted.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "host/os/folder.h"

namespace meshtime {
namespace {

/// Empty if the file system keeps no times of birth.
std::string birth_of(const Descriptor& file) {
  struct statx status {};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0)
    return {};
  return fmt::format("{} {}.{:09}\n", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

}  // namespace

void mark_unstarted(const std::filesystem::path& folder) {
  const std::filesystem::path name = folder / kUnstartedFile;
  std::filesystem::remove(name);
  // The daemon may run as another user.
  const Descriptor file(open(name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  const std::string birth = birth_of(file);
  if (!file || fchmod(file.get(), 0644) != 0 ||
      write(file.get(), birth.data(), birth.size()) != std::ssize(birth) || fsync(file.get()) != 0)
    throw_errno("cannot write " + name.string());
  sync_folder(folder);
}

bool is_unstarted(const std::filesystem::path& folder) {
  const Descriptor file(open((folder / kUnstartedFile).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  const std::string birth = file ? birth_of(file) : "";
  std::string said(birth.size(), '\0');
  return !birth.empty() && read(file.get(), said.data(), said.size()) > 0 && said == birth;
}

void mark_started(const std::filesystem::path& folder) {
  if (std::filesystem::remove(folder / kUnstartedFile)) sync_folder(folder);
}

}  // namespace meshtime
