"""An anchored mine's feeds fail 40 s before its own power does. An hour later, by the feeds, all come back.

Right: with two live feeds, mine-wide intervals are tight 240 s after the blackout.
With CONTROL=1, the feeds last until the power fails.
"""

import os
import time
from pathlib import Path

from rig import Bridge, Mine, require, until, within
from rig.chips import cut_power


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, anchors=[0, 1])
    with Bridge(mine.devices[0]) as one, Bridge(mine.devices[1]) as other:
        mine.settle()
        until(lambda: mine.client(4).now().anchored, "an anchored mine")
        time.sleep(30)
        if os.environ.get("CONTROL") != "1":
            one.wrong_ns = other.wrong_ns = None
        time.sleep(40)
        cut_power(mine)
        one.wrong_ns = other.wrong_ns = 3600 * 10**9
        mine.start()

        def half_width() -> float:
            interval = mine.client(4).now().interval
            return interval.half_width_ns if interval else float("inf")

        tight = within(240, lambda: half_width() <= 200_000)
        require(tight, f"240 s after the blackout, the interval is +-{half_width() / 1e6:.0f} ms")
