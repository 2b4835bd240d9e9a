"""In a surveyed tunnel of 28, a vehicle stamps with three copies, and is destroyed. Three minutes later a fall takes
20.

Right: the stamp survives, or some device said that it was exposed. With GATEWAY=1 there is one at the far end.
With CONTROL=1 the issuer is a fixed device.
"""

import os
import time
from pathlib import Path

from rig import archived, require
from rig.hosts import CONTROL, Site, say

GATEWAYS = [27] if os.environ.get("GATEWAY") == "1" else []
WAIT_S = int(os.environ.get("WAIT_S", 180))
ISSUER = 2 if CONTROL else 28


def case(folder: Path) -> None:
    mine = Site(folder, 29, vehicles={28: 2}, gateways=GATEWAYS)
    mine.survey()
    mine.settle()
    time.sleep(40)
    stamp, = mine.stamp(ISSUER, "collision")
    mine.stop(ISSUER)
    assert stamp.copies == 3
    began, last = time.monotonic(), None
    while (age := time.monotonic() - began) < WAIT_S:
        state = (mine.holders(stamp), sum(mine.records(number)["exposed"] for number in mine.holders(stamp)),
                 any(archived(archive) for archive in mine.archives.values()))
        if state != last:
            say(f"at {age:.0f} s: copies, exposed, archived =", last := state)
        time.sleep(3)
    holders, exposed, is_archived = state
    mine.stop(*(number for number in range(20) if number in mine.running))
    require(exposed or is_archived or mine.holders(stamp),
            f"a fall took a stamp that was {WAIT_S} s old. It lay on {holders}, which reported nothing as exposed")
