"""A surveyed tunnel of 28 has one gateway, beside the sensor. The stamp's far holder is destroyed.

Right: `clear` "is null if a far holder does not answer" (docs/records.md), or false. With CONTROL=1 there is no
gateway.
"""

import time
from pathlib import Path

from rig import require, until
from rig.hosts import CONTROL, Site, say

SIZE, SENSOR = 28, 2


def case(folder: Path) -> None:
    mine = Site(folder, SIZE, gateways=[] if CONTROL else [0])
    mine.survey()
    mine.settle()
    time.sleep(30)
    stamp, = mine.stamp(SENSOR, "tremor")
    until(lambda: time.sleep(1) or max(mine.holders(stamp)) >= 20 and mine.records(SENSOR)["exposed"] == 0,
          "a far copy")
    time.sleep(10)
    assert mine.clear(SENSOR, stamp)
    mine.stop(*(number for number in mine.holders(stamp) if number >= 20))
    time.sleep(70)
    clear, holders = mine.clear(SENSOR, stamp), mine.holders(stamp)
    say("clear:", clear, "; copies at", holders)
    mine.stop(*range(20))
    require(not clear or mine.holders(stamp),
            f"70 s after its far holder died, `get` called a stamp clear that lay only on {holders} "
            "and in the archive of 0")
