"""One of a mine's two gateways is destroyed with its archive. The other stands beside a stamp's issuer, so one fall
could now take every copy. The stamp must get to a far holder, or stop being called clear.
"""

import time
from pathlib import Path

from rig import archived, require, until, within
from rig.sites import Site

DEVICES = 26
NEAR, FAR = 0, DEVICES - 1
ISSUER = 3
WAIT_S = 120


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, gateways=[NEAR, FAR])
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    time.sleep(50)
    stamp, = mine.stamp(ISSUER, "roof fall")

    def is_true() -> bool:
        time.sleep(10)
        return max(mine.holders(stamp)) >= 20 or not mine.got(ISSUER, stamp.id)["clear"]

    until(lambda: mine.got(ISSUER, stamp.id)["clear"] and "roof fall" in archived(mine.archives[FAR]), "two archives")
    mine.stop(FAR)
    require(within(WAIT_S, is_true), f"{WAIT_S} s after a gateway was destroyed, its archive still makes a stamp clear")
