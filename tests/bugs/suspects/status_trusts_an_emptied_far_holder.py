"""In a surveyed tunnel of 28, a stamp that is over a minute old loses its far copy: that holder starts on an empty
disk.

Right: within 60 s there is another far copy, or `status` says that it is exposed. With CONTROL=1 the holder only
restarts.
"""

import os
import time
from pathlib import Path

from rig import require, until, within
from rig.hosts import CONTROL, Site, say

SIZE, SENSOR = 28, 2


def case(folder: Path) -> None:
    mine = Site(folder, SIZE)
    mine.survey()
    mine.settle()
    stamp, = mine.stamp(SENSOR, "tremor")
    until(lambda: time.sleep(1) or max(mine.holders(stamp, SENSOR)) >= 20 and mine.records(SENSOR)["exposed"] == 0,
          "a far copy")
    time.sleep(int(os.environ.get("AGE_S", 135)))
    far = max(mine.holders(stamp, SENSOR))
    mine.stop(far)
    if not CONTROL:
        mine.wipe(far)
    mine.start(far)
    began = time.monotonic()
    within(300, lambda: time.sleep(1) or mine.records(SENSOR)["exposed"] or max(mine.holders(stamp, SENSOR)) >= 20)
    took = time.monotonic() - began
    say(f"it was found after {took:.0f} s")
    require(took <= 60, f"for {took:.0f} s one fall could have taken a stamp, and `status` showed nothing exposed")
