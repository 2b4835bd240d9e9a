// Preloaded, it fails every read of the 4 KiB at BAD_OFFSET in the file with the inode BAD_INODE.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int fd, off_t at, size_t size) {
  struct stat status;
  const off_t bad = strtol(getenv("BAD_OFFSET"), NULL, 10);
  if (fstat(fd, &status) != 0 || status.st_ino != strtoul(getenv("BAD_INODE"), NULL, 10)) return 0;
  errno = EIO;
  return at < bad + 4096 && bad < at + (off_t)size;
}

ssize_t pread(int fd, void* to, size_t size, off_t at) {
  return is_bad(fd, at, size) ? -1 : syscall(SYS_pread64, fd, to, size, at);
}

ssize_t pread64(int fd, void* to, size_t size, off64_t at) { return pread(fd, to, size, at); }

ssize_t read(int fd, void* to, size_t size) {
  return is_bad(fd, lseek(fd, 0, SEEK_CUR), size) ? -1 : syscall(SYS_read, fd, to, size);
}
