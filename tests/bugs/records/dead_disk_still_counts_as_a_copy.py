"""A holder's disk dies, and its daemon runs on. The issuer must stop counting that copy, and make another.

Every read and write of that disk fails with EIO, and the holder's own `status` says so. Nothing else is wrong.
With CONTROL=1 the disk stays sound.
"""

import os
import time
from pathlib import Path

from rig import require, status, until, within
from rig.sites import CONTROL, Site

WAIT_S = int(os.environ.get("WAIT_S", 200))


def case(folder: Path) -> None:
    mine = Site(folder, 7, mortal=range(7))
    mine.settle()
    stamp, = mine.stamp(3, "roof fall")
    assert stamp.copies == 3
    victim = next(number for number in mine.holders(stamp) if number != 3)
    assert len(mine.holders(stamp)) == 3
    time.sleep(5)
    if not CONTROL:
        mine.kill_disk(victim)
    for number in range(5):
        mine.stamp(3, f"later {number}")
    until(lambda: CONTROL or time.sleep(1) or victim not in mine.holders(stamp), "the holder to notice")
    assert CONTROL or status(mine.devices[victim])["disk_error"]
    within(WAIT_S, lambda: time.sleep(2) or mine.client(3).get(stamp.id).copies <= len(mine.holders(stamp)))
    copies, holders = mine.client(3).get(stamp.id).copies, mine.holders(stamp)
    require(copies <= len(holders),
            f"{WAIT_S} s after the disk of {victim} died, `get` says {copies} copies and `status` says "
            f"{mine.records(3)['short_of_copies']} short, but only {holders} have the record")
