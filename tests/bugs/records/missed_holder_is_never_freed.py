"""In a mine with no gateway, a holder is off while `collect --free` visits the issuer. The next visit must free it.

With CONTROL=1 the holder stays on.
"""

import time
from pathlib import Path

from rig import confirmed, require, text, within
from rig.sites import CONTROL, Site

ISSUER = 3


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4)
    mine.settle()
    stamp, = mine.stamp(ISSUER, "roof fall")
    assert stamp.copies == 3
    holder = next(one for one in mine.holders(stamp) if one != ISSUER)

    def visit() -> None:
        print(text("collect", confirmed(folder / "archive"), mine.devices[ISSUER], "--key", mine.collector, "--free"))

    if not CONTROL:
        mine.stop(holder)
    visit()
    time.sleep(40)
    if not CONTROL:
        mine.start(holder)
    mine.settle()
    for number in range(2):
        time.sleep(15)
        mine.stamp(ISSUER, f"later {number}")
        visit()
    require(within(60, lambda: time.sleep(2) or not mine.holders(stamp)),
            f"after two more visits, {mine.holders(stamp)} still hold a collected stamp")
