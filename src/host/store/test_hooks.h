// Lets a test program stand between the store and the disk. Include it in one file of the program.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <span>
#include <utility>

namespace meshtime {

struct DiskCall {
  enum class Kind : std::uint8_t { read, write, sync };
  Kind kind = Kind::sync;
  int fd = -1;
  std::span<std::uint8_t> data;
  off64_t offset = 0;

  [[nodiscard]] ssize_t run() const {
    if (kind == Kind::sync) return syscall(SYS_fsync, fd);
    return syscall(kind == Kind::read ? SYS_pread64 : SYS_pwrite64, fd, data.data(), data.size(), offset);
  }
  [[nodiscard]] std::filesystem::path file() const {
    return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd));
  }
  static ssize_t fail(int error) {
    errno = error;
    return -1;
  }
};

/// While it lives, its function runs in place of each read, write and sync but those that it makes itself.
class DiskHook {
 public:
  using Function = std::function<ssize_t(const DiskCall&)>;

  explicit DiskHook(Function function) { install(std::move(function)); }
  ~DiskHook() { install({}); }
  DiskHook(const DiskHook&) = delete;
  DiskHook& operator=(const DiskHook&) = delete;

  static ssize_t call(const DiskCall& call) {
    static thread_local bool inside = false;
    Function function;
    if (const std::lock_guard lock(mutex); !inside) function = active;
    if (!function) return call.run();
    inside = true;
    const ssize_t result = function(call);
    inside = false;
    return result;
  }

 private:
  static void install(Function function) {
    const std::lock_guard lock(mutex);
    active = std::move(function);
  }

  static inline std::mutex mutex;
  static inline Function active;
};

}  // namespace meshtime

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" {
[[gnu::used]] inline ssize_t pread64(int fd, void* data, size_t size, off64_t offset) {
  return meshtime::DiskHook::call(
      {meshtime::DiskCall::Kind::read, fd, {static_cast<std::uint8_t*>(data), size}, offset});
}
[[gnu::used]] inline ssize_t pread(int fd, void* data, size_t size, off_t offset) {
  return pread64(fd, data, size, offset);
}
[[gnu::used]] inline ssize_t pwrite64(int fd, const void* data, size_t size, off64_t offset) {
  auto* bytes = static_cast<std::uint8_t*>(const_cast<void*>(data));
  return meshtime::DiskHook::call({meshtime::DiskCall::Kind::write, fd, {bytes, size}, offset});
}
[[gnu::used]] inline int fsync(int fd) { return static_cast<int>(meshtime::DiskHook::call({.fd = fd})); }
[[gnu::used]] inline int fdatasync(int fd) { return fsync(fd); }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
