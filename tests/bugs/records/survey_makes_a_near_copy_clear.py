"""In a loop with no survey yet, a far copy ends a few devices from its issuer, and `clear` is null. Then the true
survey is signed. It puts that copy within one fall, so `get` must not now call the stamp clear.

With CONTROL=1 the survey is signed before the stamp.
"""

import time
from pathlib import Path

from rig import require, status, until, within
from rig.sites import CONTROL, Site

DEVICES = 28
FALL = 20


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, reach=2, ring=True)
    if CONTROL:
        mine.survey()
        mine.install(*range(DEVICES))
    mine.settle()
    stamp, = mine.stamp(0, "roof fall")
    within(40, lambda: time.sleep(1) or mine.records(0)["exposed"] == 0)
    print("before: clear is", mine.got(0, stamp.id)["clear"], "and the copies are at", mine.holders(stamp))
    if not CONTROL:
        mine.survey()
        mine.install(0)
        until(lambda: time.sleep(1) or status(mine.devices[DEVICES // 2])["roster_version"] > DEVICES - 2, "the survey")
    time.sleep(70)
    clear, exposed, holders = mine.got(0, stamp.id)["clear"], mine.records(0)["exposed"], mine.holders(stamp)
    span, first = min((max((other - one) % DEVICES for other in holders) + 1, one) for one in holders)
    print(f"after: clear is {clear}, exposed {exposed}, copies at {holders}")
    if span <= FALL:
        mine.stop(*((first + step) % DEVICES for step in range(span)))
    require(mine.holders(stamp) or (clear is not True and exposed > 0),
            f"`get` said clear={clear} and `status` exposed={exposed}, but the copies were at {holders} of a loop of "
            f"{DEVICES}, and a fall on {span} adjacent devices took them all")
