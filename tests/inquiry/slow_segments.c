// Preloaded, it makes each read of a file of over a megabyte in a folder of segments take 50 ms.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void* to, size_t size, off_t at) {
  char link[32];
  char path[4096] = {0};
  struct stat status;
  if (snprintf(link, sizeof link, "/proc/self/fd/%d", fd) > 0 && readlink(link, path, sizeof path - 1) > 0 &&
      strstr(path, "/segments/") != NULL && fstat(fd, &status) == 0 && status.st_size > 1000000)
    usleep(50000);
  return syscall(SYS_pread64, fd, to, size, at);
}

ssize_t pread64(int fd, void* to, size_t size, off64_t at) { return pread(fd, to, size, at); }
