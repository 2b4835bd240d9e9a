// A model of a virtual machine's clocks, for LD_PRELOAD. The file $GUEST has three numbers, in nanoseconds:
// when the guest was paused, by the real wall clock; how long all its clocks stood still; how far its date is
// ahead.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static const volatile struct { long long paused_at, lost, ahead; } * guest;
static int (*real_clock)(clockid_t, struct timespec*);
static ssize_t (*real_recvmsg)(int, struct msghdr*, int);

__attribute__((constructor)) static void begin(void) {
  if (guest) return;
  real_clock = dlsym(RTLD_NEXT, "clock_gettime");
  real_recvmsg = dlsym(RTLD_NEXT, "recvmsg");
  const int file = open(getenv("GUEST"), O_RDONLY);
  guest = mmap(0, sizeof *guest, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

static long long nanos(const struct timespec* time) { return time->tv_sec * 1000000000LL + time->tv_nsec; }
static struct timespec split(long long ns) { return (struct timespec){ns / 1000000000, ns % 1000000000}; }

int clock_gettime(clockid_t clock, struct timespec* out) {
  begin();
  if (real_clock(clock, out) != 0) return -1;
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)
    *out = split(nanos(out) - guest->lost + guest->ahead);
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_MONOTONIC_COARSE ||
      clock == CLOCK_BOOTTIME)
    *out = split(nanos(out) - guest->lost);
  return 0;
}

// The guest's kernel would stamp frames by its own clock, and those that came in the pause as it wakes.
ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  begin();
  const ssize_t count = real_recvmsg(socket, message, flags);
  for (struct cmsghdr* item = count < 0 ? 0 : CMSG_FIRSTHDR(message); item;
       item = CMSG_NXTHDR(message, item)) {
    if (item->cmsg_level != SOL_SOCKET || item->cmsg_type != SCM_TIMESTAMPING) continue;
    struct timespec* stamp = (struct timespec*)CMSG_DATA(item);
    const long long real = nanos(stamp), since = real - guest->paused_at;
    if (real != 0)
      *stamp = split(real + guest->ahead - (since < 0 ? 0 : since < guest->lost ? since : guest->lost));
  }
  return count;
}
