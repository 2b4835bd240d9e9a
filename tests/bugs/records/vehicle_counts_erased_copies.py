"""A vehicle stands beside its holders, and `collect --free` has those erase its copies. The vehicle's `get` must
count only the copies that exist. With CONTROL=1 the issuer is a fixed device.
"""

import time
from pathlib import Path

from rig import confirmed, require, text, within
from rig.sites import CONTROL, Site

ISSUER = 4


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4, vehicles=[] if CONTROL else [ISSUER], voters=range(4))
    mine.start(*range(4))
    time.sleep(65)  # The vehicle comes along later.
    mine.start(ISSUER)
    mine.settle()
    time.sleep(15)
    stamp, = mine.stamp(ISSUER, "load 17")
    assert stamp.copies == 3
    time.sleep(3)
    holders = [mine.devices[one] for one in mine.holders(stamp) if one != ISSUER]
    text("collect", confirmed(folder / "laptop"), *holders, "--key", mine.collector, "--free")
    within(120, lambda: time.sleep(3) or mine.client(ISSUER).get(stamp.id).copies <= len(mine.holders(stamp)))
    copies, left = mine.client(ISSUER).get(stamp.id).copies, mine.holders(stamp)
    require(copies <= len(left),
            f"120 s after its holders erased it, `get` says {copies} copies, but only {left} have it")
