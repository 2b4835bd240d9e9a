"""All guests of a mine with rated chips are paused for just 15 minutes, as by `virsh suspend; sleep 900; virsh resume`.
Their chips run on. The case skips that wait, as the guests' other clocks stand still; with REAL=1 it does not.

A chip "that leaps over a second ahead of both the counter and that clock shows that the host was paused".
With CONTROL=1 the pause is 10 s longer.
"""

import os
import time
from pathlib import Path

from rig import require
from rig.hosts import CONTROL, Guests, fit_chip, half_width_us

PAUSE_S = 910 if CONTROL else 900


def case(folder: Path) -> None:
    skipped = 0
    fit_chip(lambda: time.time() + skipped)
    mine = Guests(folder, 5, reach=4, init=["--calendar", "battery"])
    mine.settle()
    time.sleep(20)
    before, began = mine.json(1, "now"), time.monotonic_ns()
    with mine.frozen(range(5), apart_s=0):
        skipped = 0 if os.environ.get("REAL") else PAUSE_S - 1
        time.sleep(PAUSE_S - skipped)
    time.sleep(70)
    least, after = time.monotonic_ns() - began + skipped * 10**9, mine.json(1, "now")
    print(after["status"])
    if after["latest_ns"] is not None:
        late = (int(before["earliest_ns"]) + least * 9995 // 10000 - int(after["latest_ns"])) / 1e9
        require(late <= 0, f"70 s after the pause, an answer of +-{half_width_us(after)} us is {late:.1f} s behind")
