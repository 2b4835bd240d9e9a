"""A fall cuts a heading off. A device there makes a stamp, and its disk dies while its daemon runs on. The way is
cleared 80 s later. Its holders must then get the stamp clear of a fall.

With CONTROL=1 the whole device dies, not only its disk.
"""

import time
from pathlib import Path

from rig import require, until, within
from rig.sites import CONTROL, Site

DEVICES = 30
FALL = range(20)
ISSUER = 2


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, voters=range(10, 17), mortal=[ISSUER])
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    mine.cut(range(8), range(8, DEVICES))
    stamp, = mine.stamp(ISSUER, "roof fall")
    assert stamp.copies == 3
    healed_at = time.monotonic() + 80
    time.sleep(3)
    mine.stop(ISSUER) if CONTROL else mine.kill_disk(ISSUER)
    near = [one for one in mine.holders(stamp) if one != ISSUER]
    until(lambda: time.sleep(2) or any(mine.records(one)["exposed"] for one in near), "the holders' report")
    time.sleep(max(healed_at - time.monotonic(), 0))
    mine.heal()
    within(150, lambda: time.sleep(3) or any(one not in FALL for one in mine.holders(stamp)))
    holders = mine.holders(stamp)
    mine.stop(*(one for one in FALL if one in mine.running))
    require(mine.holders(stamp), f"150 s after the heal the stamp was only at {holders}, and a fall on 20 took it")
