"""A parked device still runs. A copy of its card is started beside it.

Parking only means "that its silence raises no alarm", so `mine` must name the clone.
With CONTROL=1 it is not parked.
"""

import shutil
from pathlib import Path

from rig import Mine, eventually, until
from rig.fleet import CONTROL, WIDE, at, change, kinds, say


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[0], voters=range(5))
    change(mine, 0, "retire", "post-6", "--for-good")
    if not CONTROL:
        change(mine, 0, "park", "post-5")
    mine.install(*range(6))
    shutil.rmtree(mine.devices[6])
    shutil.copytree(mine.devices[5], mine.devices[6])
    mine.start(*range(6))
    until(lambda: not kinds(mine, 0), "a healthy mine")
    mine.start(6)
    try:
        eventually(180, lambda: "cloned" in kinds(mine, 0), "two units have run under one key for three minutes")
    finally:
        say(at(mine, 0, "mine", *WIDE).stdout)
