// Preloaded, it fails every read, write and sync of the files on the disk of DEAD_DISK, while the file
// DEAD_WHILE exists.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_dead(int fd) {
  struct stat file, disk;
  if (access(getenv("DEAD_WHILE"), F_OK) != 0 || fstat(fd, &file) != 0 || !S_ISREG(file.st_mode)) return 0;
  if (stat(getenv("DEAD_DISK"), &disk) != 0 || disk.st_dev != file.st_dev) return 0;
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
int fsync(int fd) { return is_dead(fd) ? -1 : (int)syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return is_dead(fd) ? -1 : (int)syscall(SYS_fdatasync, fd); }
