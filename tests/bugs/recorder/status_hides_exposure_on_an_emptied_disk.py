"""A device in a mine with no gateway has a stamp that has been exposed for over a minute. It starts on an empty disk.

Right: `status` says that something is exposed, or that it is restoring. With CONTROL=1 it keeps its disk.
"""

import os
import time
from pathlib import Path

from rig import Mine, require, until

from rig.asking import said

DEVICE = 4


def case(folder: Path) -> None:
    mine = Mine(folder, 9)
    mine.start()
    time.sleep(10)
    assert mine.stamp(DEVICE, "roof fall")[0].copies == 3
    until(lambda: said(mine, DEVICE, "status")["records"]["exposed_for_s"] > 60, "a minute of exposure")
    mine.stop(DEVICE)
    if not os.environ.get("CONTROL"):
        mine.wipe(DEVICE)
    mine.start(DEVICE)
    hidden = []
    while (after := int((status := said(mine, DEVICE, "status"))["counter_ns"]) / 1e9) < 15:
        if not status["records"]["exposed"] and not status["records"]["restoring"]:
            hidden.append(after)
        time.sleep(0.1)
    assert status["records"]["exposed"]
    require(len(hidden) < 2,
            f"`status` showed nothing exposed or restoring until {max(hidden, default=0):.1f} s after the start")
