"""The hosts' clocks have gained a minute on their chips, and a power cut sets them back. Mesh time goes on."""

from pathlib import Path

from _chip import fit_chip, require_one_time_line
from rig import Mine, must
from rig.chips import RATED_CHIPS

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


def case(folder: Path) -> None:
    fit_chip()
    (folder / "gained.c").write_text(GAINED)
    must("cc", "-shared", "-fPIC", folder / "gained.c", "-o", folder / "gained.so")
    mine = Mine(folder, 5, reach=4, init=RATED_CHIPS)
    for number in range(5):
        mine.launch(number, "env", f"LD_PRELOAD={folder}/gained.so")
    mine.settle()
    mine.stamp(0, "before")
    require_one_time_line(mine, mine.start)
