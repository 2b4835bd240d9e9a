// Preloaded, it delays each sync by as many milliseconds as the file SLOW_WHILE is long, or until that is
// deleted.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay(void) {
  struct stat sign;
  for (off_t ms = 0; stat(getenv("SLOW_WHILE"), &sign) == 0 && ms < sign.st_size; ms += 50) usleep(50000);
}

int fsync(int fd) { return delay(), (int)syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return delay(), (int)syscall(SYS_fdatasync, fd); }
