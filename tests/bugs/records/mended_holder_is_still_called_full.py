"""One of a sensor's neighbours has a full disk for a while, and then has room again. The sensor goes on stamping.

Right: its `status` stops saying that the neighbour has no room. With CONTROL=1 no disk fills.
"""

import time
from pathlib import Path

from rig import fill, require, status, until, within
from rig.full_disks import use_up
from rig.sites import CONTROL, Site

SENSOR = 3


def case(folder: Path) -> None:
    mine = Site(folder, 7, disks_mb=dict.fromkeys(range(7), 48))

    def warnings() -> list[str]:
        time.sleep(1)
        mine.stamp(SENSOR, "reading")
        return [each for each in status(mine.devices[SENSOR])["warnings"] if "no room" in each]

    mine.settle()
    time.sleep(15)
    full = [] if CONTROL else [0, 1, 5, 6]
    for number in full:
        use_up(mine, number)
    until(lambda: CONTROL or len(warnings()) > 2, "the warnings")
    for number in full:
        fill(mine.devices[number]).unlink()
    within(150, lambda: not warnings())
    require(not warnings(), f"150 s after all disks have room again, `status` says {warnings()}")
