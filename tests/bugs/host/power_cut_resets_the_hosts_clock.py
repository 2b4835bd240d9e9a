"""The hosts' clocks have gained a minute on their chips, and a power cut sets them back. Mesh time goes on."""

import threading
import time
import uuid
from pathlib import Path

from rig import Mine, eventually, must, require

CHIP = Path("/sys/class/rtc/rtc0")
GAINED = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += 60;
  return result;
}
"""


def keep_chip_right() -> None:
    while True:
        (CHIP / "next").write_text(f"{int(time.time())}\n")
        (CHIP / "next").replace(CHIP / "since_epoch")
        time.sleep(1.0001 - time.time() % 1)


def case(folder: Path) -> None:
    must("mount", "-t", "tmpfs", "tmpfs", "/sys/class")
    CHIP.mkdir(parents=True)
    threading.Thread(target=keep_chip_right, daemon=True).start()
    (folder / "gained.c").write_text(GAINED)
    must("cc", "-shared", "-fPIC", folder / "gained.c", "-o", folder / "gained.so")
    mine = Mine(folder, 5, reach=4, init=["--calendar", "battery"])
    for number in range(5):
        mine.launch(number, "env", f"LD_PRELOAD={folder}/gained.so")
    mine.settle()
    mine.stamp(0, "before")
    before, then = mine.client(0).now().interval, time.monotonic_ns()
    mine.stop()

    (folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
    must("mount", "--bind", folder / "boot_id", "/proc/sys/kernel/random/boot_id")
    mine.start()
    eventually(200, lambda: mine.client(0).now().interval, "the time does not come back")
    passed, after = time.monotonic_ns() - then, mine.client(0).now().interval
    assert before and after
    require(after.latest_ns >= before.earliest_ns + passed * 999 // 1000, "mesh time has fallen behind")
