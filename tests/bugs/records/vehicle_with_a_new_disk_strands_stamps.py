"""A vehicle stamps at the face while the gateway is out, drives to the workshop, and gets an empty disk there. The
gateway comes back. The holders still have the stamp, so it must reach the archive.

With CONTROL=1 the vehicle keeps its disk.
"""

import os
import time
from pathlib import Path

from rig import BUILD, archived, require, run, until, within
from rig.sites import CONTROL, Site

FIXED = 32
TRUCK = FIXED
WAIT_S = int(os.environ.get("WAIT_S", 180))


def case(folder: Path) -> None:
    mine = Site(folder, FIXED + 1, vehicles=[TRUCK], gateways=[0], voters=range(10, 17))
    mine.survey()
    mine.install(*range(FIXED + 1))

    def drive_to(place: int) -> None:
        mine.cut([TRUCK], [one for one in range(FIXED) if abs(one - place) > 2])

    drive_to(30)
    mine.start(*range(1, FIXED + 1))
    mine.settle()
    stamp, = mine.stamp(TRUCK, "collision")
    assert stamp.copies == 3
    until(lambda: time.sleep(1) or mine.records(TRUCK)["exposed"] == 0, "a far copy")
    time.sleep(65)
    mine.stop(TRUCK)
    if not CONTROL:
        mine.wipe(TRUCK)
    mine.heal()
    workshop = next(place for place in range(18, 1, -1) if all(abs(place - one) > 2 for one in mine.holders(stamp)))
    drive_to(workshop)
    mine.start(TRUCK, 0)
    arrived = within(WAIT_S, lambda: time.sleep(5) or "collision" in archived(mine.archives[0]))
    verdict = run(BUILD / "bin/meshtime", "--device", mine.devices[0], "mine", "--within-us", 100_000)
    require(arrived, f"after {WAIT_S} s of calm the archive lacks a stamp that {mine.holders(stamp)} hold, and `mine` "
                     f"exits {verdict.returncode}")
