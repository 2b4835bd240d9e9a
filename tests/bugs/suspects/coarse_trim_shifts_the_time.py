"""Every calendar chip makes up for its crystal in steps of STEP_MS, and takes one during a blackout. None is set, and
each stays well within its rated tick of a second. The chips are emulated: no real one is known to do this.

Right: one time line fits the stamps before and after. With CONTROL=1 the step is 8 ms.
"""

import os
import time
from pathlib import Path

from rig import require
from rig.hosts import CONTROL, Site, fit_chip

STEP_MS = 8 if CONTROL else int(os.environ.get("STEP_MS", 900))


def case(folder: Path) -> None:
    behind = STEP_MS / 1000
    fit_chip(lambda: time.time() - behind)
    mine = Site(folder, 5, reach=4, init=["--calendar", "battery"])
    mine.settle()
    time.sleep(20)
    began = time.monotonic_ns()
    first = mine.stamp(1, "before")[0].answer.interval
    mine.cut_power()
    time.sleep(5)
    behind = 0
    time.sleep(5)
    mine.settle()
    second = mine.stamp(1, "after")[0].answer.interval
    assert first and second
    ahead = second.earliest_ns - first.latest_ns - (time.monotonic_ns() - began) * 10005 // 10000
    require(ahead <= 0,
            f"a stamp of +-{second.half_width_ns / 1e6:.0f} ms misses the time line by {ahead / 1e6:.0f} ms")
