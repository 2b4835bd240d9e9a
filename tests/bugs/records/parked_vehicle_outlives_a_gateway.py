"""A parked vehicle's stamp is in two archives, so its holders owe nothing more. One gateway is then destroyed.

The stamp must get a far copy.
"""

import time
from pathlib import Path

from rig import eventually, until
from rig.sites import Site

FIXED = VEHICLE = 25


def case(folder: Path) -> None:
    mine = Site(folder, FIXED + 1, vehicles=[VEHICLE], gateways=[0, 1])
    mine.survey()
    mine.install(*range(FIXED + 1))
    mine.cut([VEHICLE], range(FIXED - 5))
    mine.settle()
    mine.warm_up(VEHICLE)
    [stamp] = mine.stamp(VEHICLE, "load")
    until(lambda: mine.got(VEHICLE, stamp.id)["clear"], "two archives")
    time.sleep(50)  # The second holder asks the archives too.
    mine.stop(0)

    def is_spread() -> bool:
        time.sleep(5)
        holders = [number for number in mine.holders(stamp) if number != VEHICLE]
        return holders[-1] - holders[0] >= 20

    eventually(360, is_spread, "the stamp rests on one gateway's word, and has no far copy")
