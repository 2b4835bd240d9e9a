"""A client stamps one event after another while its device is cut off. The cut heals, and the device is destroyed as
soon as it has issued a stamp that was asked for after that.

Right: with five sound neighbours in reach, that stamp survives. With CONTROL=1 the client rests for 0.3 s before it.
"""

import time
from pathlib import Path

from rig import require
from rig.hosts import CONTROL, Site


def case(folder: Path) -> None:
    mine = Site(folder, 6, reach=5)
    mine.settle()
    mine.cut([0], range(1, 6))
    time.sleep(30)
    for _ in range(20):
        mine.stamp(0, "reading")
    mine.heal()
    time.sleep(0.3 if CONTROL else 0)
    stamp, = mine.stamp(0, "roof fall")
    mine.stop(0)
    time.sleep(2)
    require(mine.holders(stamp), f"a stamp that was asked for after the heal had {stamp.copies} copy, and is lost")
