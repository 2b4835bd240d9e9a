#include "host/os/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>

#include "common/base/error.h"

namespace meshtime {
namespace {

/// The address of a socket file. One that is too long is reached through a descriptor of its folder.
class LocalAddress {
 public:
  explicit LocalAddress(const std::filesystem::path& path) {
    std::string name = path.string();
    if (name.size() >= sizeof address_.sun_path) {
      folder_ = Descriptor(open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
      if (!folder_) throw_errno("cannot open " + path.parent_path().string());
      name = "/proc/self/fd/" + std::to_string(folder_.get()) + "/" + path.filename().string();
    }
    if (name.size() >= sizeof address_.sun_path) throw BadInput(path.string() + ": the name is too long");
    name.copy(address_.sun_path, name.size());
  }

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }

 private:
  Descriptor folder_;
  sockaddr_un address_{.sun_family = AF_UNIX};
};

Descriptor local_socket(int type) {
  Descriptor made(socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made) throw_errno("cannot make a socket");
  return made;
}

Descriptor open_folder(const std::filesystem::path& folder) {
  return Descriptor(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

}  // namespace

Descriptor lock_folder(const std::filesystem::path& folder, Hold hold) {
  Descriptor lock = open_folder(folder);
  if (!lock) throw BadInput("cannot open the folder " + folder.string() + ": " + errno_text());
  if (flock(lock.get(), (hold == Hold::shared ? LOCK_SH : LOCK_EX) | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) throw BadInput("cannot lock " + folder.string() + ": " + errno_text());
  throw BadInput(folder.string() + " is in use by a running daemon" +
                 (hold == Hold::shared ? "" : ", or by a program that is reading its store"));
}

void sync_folder(const std::filesystem::path& folder) {
  const Descriptor opened = open_folder(folder);
  if (!opened || fsync(opened.get()) != 0) throw_errno("cannot sync " + folder.string());
}

std::optional<DiskRoom> room_in(const std::filesystem::path& folder) {
  struct statvfs disk {};
  if (statvfs(folder.c_str(), &disk) != 0 || disk.f_blocks == 0) return std::nullopt;
  return DiskRoom{std::uint64_t{disk.f_bavail} * disk.f_frsize, (disk.f_flag & ST_RDONLY) != 0};
}

Descriptor bind_local(const std::filesystem::path& path, int type, mode_t mode) {
  Descriptor bound = local_socket(type);
  const LocalAddress address(path);
  struct stat old {};
  if (lstat(path.c_str(), &old) == 0 && S_ISSOCK(old.st_mode)) unlink(path.c_str());
  // The file takes the socket's mode less the umask, which the chmod then undoes.
  if (fchmod(bound.get(), mode) != 0 || bind(bound.get(), address.get(), sizeof(sockaddr_un)) != 0 ||
      chmod(path.c_str(), mode) != 0) {
    throw_errno("cannot make the socket " + path.string());
  }
  return bound;
}

std::string identity_of(const std::filesystem::path& folder) {
  struct stat status {};
  if (stat(folder.c_str(), &status) != 0) return {};
  return std::to_string(status.st_dev) + "-" + std::to_string(status.st_ino);
}

std::filesystem::path spare_socket(const std::filesystem::path& folder) {
  const std::string identity = identity_of(folder);
  return identity.empty() ? identity : "/dev/shm/meshtime-socket-" + identity;
}

bool spare_is_trusted(const std::filesystem::path& folder) {
  struct stat of_folder {};
  struct stat of_socket {};
  return stat(folder.c_str(), &of_folder) == 0 && lstat(spare_socket(folder).c_str(), &of_socket) == 0 &&
         S_ISSOCK(of_socket.st_mode) && (of_socket.st_uid == of_folder.st_uid || of_socket.st_uid == 0);
}

Descriptor connect_local(const std::filesystem::path& path, int type) {
  Descriptor connected = local_socket(type);
  if (connect(connected.get(), LocalAddress(path).get(), sizeof(sockaddr_un)) != 0) {
    throw_errno("cannot connect to " + path.string());
  }
  return connected;
}

}  // namespace meshtime
