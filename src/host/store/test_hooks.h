// Lets a test program stand between SQLite and the disk. Include it in one file of the program.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <functional>
#include <mutex>

namespace meshtime {

/// While it lives, its functions run before each write and sync, and fail it by returning an error number.
struct DiskHooks {
  using Hook = std::function<int(int fd)>;

  DiskHooks(Hook write, Hook sync) : before_write(std::move(write)), before_sync(std::move(sync)) {
    install(this);
  }
  ~DiskHooks() { install(nullptr); }
  DiskHooks(const DiskHooks&) = delete;
  DiskHooks& operator=(const DiskHooks&) = delete;

  static void install(DiskHooks* disk) {
    const std::lock_guard lock(mutex);
    active = disk;
  }
  static bool fails(Hook DiskHooks::*which, int fd) {
    Hook hook;
    if (const std::lock_guard lock(mutex); active != nullptr) hook = active->*which;
    const int error = hook ? hook(fd) : 0;
    if (error != 0) errno = error;
    return error != 0;
  }

  Hook before_write;
  Hook before_sync;
  static inline std::mutex mutex;
  static inline DiskHooks* active = nullptr;
};

}  // namespace meshtime

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" [[gnu::used]] inline ssize_t pwrite64(int fd, const void* data, size_t size, off64_t offset) {
  using meshtime::DiskHooks;
  return DiskHooks::fails(&DiskHooks::before_write, fd) ? -1 : syscall(SYS_pwrite64, fd, data, size, offset);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::used]] inline int fdatasync(int fd) {
  using meshtime::DiskHooks;
  return DiskHooks::fails(&DiskHooks::before_sync, fd) ? -1 : static_cast<int>(syscall(SYS_fdatasync, fd));
}
