"""One of two archives is destroyed, and its gateway runs on and says so. A stamp then lies within one fall, with the
other archive. It must get a far copy, or stop being called clear. With CONTROL=1 the archive stays.
"""

import os
import time
from pathlib import Path

from rig import archived, must, require, status, until, within
from rig.sites import CONTROL, Site

DEVICES = 30
WAIT_S = int(os.environ.get("WAIT_S", 200))


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, gateways=[0, DEVICES - 1])
    disk = mine.archives[DEVICES - 1].parent
    must("mount", "-t", "tmpfs", "tmpfs", disk)
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    time.sleep(50)
    stamp, = mine.stamp(3, "roof fall")
    until(lambda: time.sleep(1) or mine.got(3, stamp.id)["clear"], "two archives")
    assert max(mine.holders(stamp)) < 20
    if not CONTROL:
        must("umount", "--lazy", disk)
        until(lambda: time.sleep(1)
              or not status(mine.devices[DEVICES - 1], "mine")["archiving"], "its gateway to say so")

    def is_true() -> bool:
        time.sleep(10)
        return ("roof fall" in archived(mine.archives[DEVICES - 1]) or max(mine.holders(stamp)) >= 20
                or not mine.got(3, stamp.id)["clear"])

    mended = within(WAIT_S, is_true)
    require(mended,
            f"{WAIT_S} s after an archive was destroyed, a stamp that only {mine.holders(stamp)} and the archive "
            f"of 0 have is still clear, and `status` says {mine.records(3)['exposed']} exposed")
