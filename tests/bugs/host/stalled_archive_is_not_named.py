"""A gateway whose archive's disk stalls says so, as it does when the disk fails, and can still be stopped."""

import signal
import time
from pathlib import Path

from rig import Mine, eventually, must, status, until

SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_it(long call, int fd) {
  char link[32], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/archive")) {
    for (; access(getenv("STALL_WHILE"), F_OK) == 0; usleep(20000)) close(open(getenv("STALL_MET"), O_CREAT, 0600));
  }
  return syscall(call, fd);
}
int fsync(int fd) { return sync_it(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_it(SYS_fdatasync, fd); }
"""


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0])
    (folder / "stall.c").write_text(SHIM)
    must("cc", "-shared", "-fPIC", folder / "stall.c", "-o", folder / "stall.so")
    mine.launch(0, "env", f"LD_PRELOAD={folder}/stall.so", f"STALL_WHILE={folder}/stalled",
                f"STALL_MET={folder}/met")
    mine.start()

    def findings() -> list[str]:
        time.sleep(1)
        return [finding["kind"] for finding in status(mine.devices[0], "mine")["findings"]]

    until(lambda: "archive_failing" not in findings(), "an archive")
    (folder / "stalled").touch()
    mine.stamp(1, "roof fall")
    # Nothing shows a stall until the gateway has something to write.
    eventually(65, (folder / "met").exists, "the stamp does not reach the gateway's archive")
    eventually(25, lambda: "archive_failing" in findings(), "the gateway does not call its archive failing")
    eventually(65, lambda: not status(mine.devices[0], "mine")["archiving"], "it still draws the mine's records")
    mine.running[0].send_signal(signal.SIGTERM)
    eventually(60, lambda: mine.running[0].poll() == 0, "it cannot be stopped")
