"""The 35 devices of tests/bugs/records/_short_loop.csv, a drive with a bypass and a stub, have no survey yet, and no
gateway. Each stamps three times. 90 s later a fall takes 20 adjacent devices.

Right: each stamp survives, or its issuer's `status` said that something was exposed. With CONTROL=1 there is a survey.
"""

import time
from pathlib import Path

from rig import require
from rig.hosts import CONTROL, Site, say

TUNNELS = [*range(21)], [5, *range(21, 30), 15], [10, *range(30, 35)]
FALL = [*range(8, 21), *range(23, 30)]


def case(folder: Path) -> None:
    mine = Site(folder, 35, reach=4, adjacent=[pair for tunnel in TUNNELS for pair in zip(tunnel, tunnel[1:])])
    if CONTROL:
        mine.survey()
    mine.settle()
    time.sleep(90)
    stamps = [(number, mine.stamp(number, f"tremor {turn}")[0]) for turn in range(3) for number in mine.fixed]
    time.sleep(90)
    exposed = {number: mine.records(number)["exposed"] for number in mine.fixed}
    before = {stamp.id: (mine.holders(stamp), mine.clear(number, stamp))
              for number, stamp in stamps if number in FALL}
    mine.stop(*FALL)
    lost = [(number, stamp) for number, stamp in stamps if not mine.holders(stamp)]
    unsaid = [(number, *before[stamp.id]) for number, stamp in lost if not exposed[number]]
    say(len(lost), "lost; devices that reported exposure:", [number for number in exposed if exposed[number]])
    require(not unsaid, f"a fall took {len(unsaid)} of {len(stamps)} stamps, all over 90 s old, whose issuers had "
                        f"nothing exposed. Issuer, copies and `clear` of some: {unsaid[:4]}")
