#include "host/os/files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <vector>

#include "common/base/error.h"
#include "host/os/descriptor.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

void require(bool done, const char* action, const fs::path& file) {
  if (done) return;
  const std::string cause = errno_text();
  throw BadInput(fmt::format("cannot {} {}: {}", action, file.string(), cause));
}

Descriptor own(int fd, const char* action, const fs::path& file) {
  require(fd >= 0, action, file);
  return Descriptor(fd);
}

Descriptor open_folder_of(const fs::path& file) {
  const fs::path folder = file.has_parent_path() ? file.parent_path() : ".";
  return own(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open the folder", folder);
}

/// As a file system answers that has no owners, modes or hard links.
bool is_unsupported(int error) { return error == EPERM || error == EOPNOTSUPP || error == ENOSYS; }

void give_to_folder_owner(int fd, const fs::path& file) {
  if (geteuid() != 0) return;
  struct stat folder {};
  require(fstat(open_folder_of(file).get(), &folder) == 0, "write", file);
  // In a container, root may have no name for the owner, or no right to give files away.
  require(fchown(fd, folder.st_uid, folder.st_gid) == 0 || errno == EINVAL || is_unsupported(errno),
          "set the owner of", file);
}

}  // namespace

MappedFile map_file(const fs::path& file, std::size_t max_bytes) {
  const Descriptor fd = own(open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), "read", file);
  struct stat status {};
  require(fstat(fd.get(), &status) == 0, "read", file);
  const auto size = static_cast<std::size_t>(status.st_size);
  if (!S_ISREG(status.st_mode)) throw BadInput(fmt::format("{} is not a regular file", file.string()));
  if (size == 0) throw BadInput(fmt::format("{} is empty", file.string()));
  if (size > max_bytes) throw BadInput(fmt::format("{} is larger than {} bytes", file.string(), max_bytes));
  // A copy: a mapping would change, or kill the program, if somebody wrote over the file or a sector went
  // bad.
  auto copy = std::make_shared<Bytes>(size);
  for (std::size_t at = 0; at < size;) {
    const ssize_t count = pread(fd.get(), copy->data() + at, size - at, static_cast<off_t>(at));
    require(count >= 0, "read", file);
    if (count == 0) throw BadInput(fmt::format("{} was cut short while it was read", file.string()));
    at += static_cast<std::size_t>(count);
  }
  return {*copy, copy};
}

void change_mode(const fs::path& path, fs::perms mode, fs::perm_options how) {
  std::error_code error;
  permissions(path, mode, how, error);
  if (error && !is_unsupported(error.value()))
    throw BadInput(fmt::format("cannot set the mode of {}: {}", path.string(), error.message()));
}

void make_folder(const fs::path& folder, Owner owner) {
  std::error_code error;
  std::vector<fs::path> missing;
  for (fs::path step = fs::absolute(folder, error); step.has_relative_path() && !exists(step, error);
       step = step.parent_path())
    missing.push_back(step);
  // Closed to others from the first, even if this is killed.
  const fs::path named = folder.has_filename() ? folder : folder.parent_path();
  if (!missing.empty()) {
    create_directories(named.parent_path(), error);
    std::ignore = mkdir(named.c_str(), S_IRWXU | S_IRWXG);
  }
  create_directories(folder, error);
  if (error) throw BadInput(fmt::format("cannot make the folder {}: {}", folder.string(), error.message()));
  std::ranges::reverse(missing);
  for (const fs::path& made : missing) {
    if (!made.has_filename() || made.filename() == "." || made.filename() == "..") continue;
    const int flags = O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
    if (owner == Owner::of_parent)
      give_to_folder_owner(own(open(made.c_str(), flags), "open the folder", made).get(), made);
    // Syncing a file does not save the names of the folders above it.
    require(fsync(open_folder_of(made).get()) == 0, "make the folder", made);
  }
}

DraftFile::Name::~Name() { unlink(text.c_str()); }

DraftFile::DraftFile(fs::path file, ByteView bytes, Publish how) : file_(std::move(file)), how_(how) {
  std::string name = file_.string() + ".XXXXXX";
  fd_ = own(mkostemp(name.data(), O_CLOEXEC), "write", file_);
  draft_.text = std::move(name);
  give_to_folder_owner(fd_.get(), file_);
  require(fchmod(fd_.get(), how == Publish::new_secret ? 0600 : 0644) == 0 || is_unsupported(errno),
          "set the mode of", file_);
  while (!bytes.empty()) {
    const ssize_t written = write(fd_.get(), bytes.data(), bytes.size());
    require(written > 0, "write", file_);
    bytes = bytes.subspan(static_cast<std::size_t>(written));
  }
  sync_file_range(fd_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

void DraftFile::publish() {
  require(how_ == Publish::in_memory || fsync(fd_.get()) == 0, "write", file_);
  if (how_ == Publish::new_secret) {
    if (link(draft_.text.c_str(), file_.c_str()) == 0)
      return require(unlink(draft_.text.c_str()) == 0, "create", file_);
    // With no hard links, an empty file claims the name.
    require(is_unsupported(errno), "create", file_);
    own(open(file_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), "create", file_);
  }
  require(rename(draft_.text.c_str(), file_.c_str()) == 0, "write", file_);
}

void sync_folder_of(const fs::path& file) { require(fsync(open_folder_of(file).get()) == 0, "write", file); }

void publish_file(const fs::path& file, ByteView bytes, Publish how) {
  DraftFile(file, bytes, how).publish();
  if (how != Publish::in_memory) sync_folder_of(file);
}

void overwrite_file(const fs::path& file, ByteView bytes) {
  const Descriptor old(open(file.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!old || write(old.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      ftruncate(old.get(), std::ssize(bytes)) != 0)
    publish_file(file, bytes, Publish::replace);
}

void rename_durably(const fs::path& from, const fs::path& to) {
  require(rename(from.c_str(), to.c_str()) == 0 && fsync(open_folder_of(to).get()) == 0, "write", to);
}

bool write_in_place(const Descriptor& file) {
  struct statfs system {};
  int flags = 0;
  if (fstatfs(file.get(), &system) != 0 || static_cast<std::uint32_t>(system.f_type) != BTRFS_SUPER_MAGIC ||
      ioctl(file.get(), FS_IOC_GETFLAGS, &flags) != 0 || (flags & FS_NOCOW_FL) != 0)
    return true;
  if (struct stat status{}; fstat(file.get(), &status) != 0 || status.st_size > 0) return false;
  flags = (flags | FS_NOCOW_FL) & ~(FS_COMPR_FL | FS_NOCOMP_FL);
  ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
  return true;
}

std::shared_ptr<const void> lock_file(const fs::path& file) {
  // Over NFS, only a file that is open for writing can be locked.
  Descriptor fd(open(file.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (fd) {
    give_to_folder_owner(fd.get(), file);
  } else {
    require(errno == EEXIST, "create", file);
    fd = own(open(file.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW), "open", file);
  }
  require(flock(fd.get(), LOCK_EX) == 0, "lock", file);
  return std::make_shared<const Descriptor>(std::move(fd));
}

}  // namespace meshtime
