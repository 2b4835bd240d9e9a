// Preloaded, it fails every read and write of a device's store, and leaves its key and roster alone.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_dead(int fd) {
  char link[64], file[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, file, sizeof file - 1) < 0 || !strstr(file, "store.db")) return 0;
  errno = EIO;
  return 1;
}

ssize_t pread(int fd, void* to, size_t n, off_t at) {
  return is_dead(fd) ? -1 : syscall(SYS_pread64, fd, to, n, at);
}
ssize_t pread64(int fd, void* to, size_t n, off64_t at) { return pread(fd, to, n, at); }
ssize_t pwrite(int fd, const void* from, size_t n, off_t at) {
  return is_dead(fd) ? -1 : syscall(SYS_pwrite64, fd, from, n, at);
}
ssize_t pwrite64(int fd, const void* from, size_t n, off64_t at) { return pwrite(fd, from, n, at); }
