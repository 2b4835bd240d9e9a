"""A device is destroyed and retired. Some minutes later the archive is deleted under its running gateway, which begins
a new one. Two holders still have the device's stamp, so it must come back with all the others.

With CONTROL=1 the device lives.
"""

import os
import shutil
import time
from pathlib import Path

from rig import BUILD, archived, require, run, text, until, within
from rig.sites import CONTROL, Site


def case(folder: Path) -> None:
    mine = Site(folder, 8, gateways=[0], voters=range(7))
    mine.settle()
    stamp, = mine.stamp(7, "last words")
    mine.stamp(3, "a living device's")
    until(lambda: time.sleep(2) or len(archived(mine.archives[0])) == 2, "the archive")
    if not CONTROL:
        mine.stop(7)
        text("roster", "retire", "--mine", mine.authority, "post-7", "--for-good")
        mine.install(0)
        time.sleep(int(os.environ.get("DEAD_FOR_S", 350)))
    shutil.rmtree(mine.archives[0])
    until(lambda: time.sleep(3) or "a living device's" in archived(mine.archives[0]), "the refill")
    within(180, lambda: time.sleep(5) or "last words" in archived(mine.archives[0]))
    verdict = run(BUILD / "bin/meshtime", "--device", mine.devices[0], "mine", "--within-us", 100_000)
    back = "last words" in archived(mine.archives[0])
    require(back, f"180 s after the rest were refilled the archive lacks a stamp that {mine.holders(stamp)} hold, "
                  f"and `mine` exits {verdict.returncode}")
