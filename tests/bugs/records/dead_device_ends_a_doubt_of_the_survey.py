"""A surveyed tunnel makes a hairpin, and a stamp at its end gets clear. A cross-cut is holed through, so the survey is
doubted, and the stamp is rightly reported as exposed. Then one of the two devices at the cross-cut is killed.

The cross-cut is still there, so the stamp must not be called clear again. With CONTROL=1 no device is killed.
"""

import time
from pathlib import Path

from rig import require, until
from rig.fleet import say
from rig.sites import CONTROL, Site

DEVICES = 28
NEAR, FAR = 5, 17


class Hairpin(Site):
    def hears(self, one: int, other: int) -> bool:
        return {one, other} == {NEAR, FAR} or super().hears(one, other)


def case(folder: Path) -> None:
    mine = Hairpin(folder, DEVICES)
    mine.survey()
    mine.install(*range(DEVICES))
    mine.cut([NEAR], [FAR])
    mine.settle()
    time.sleep(20)
    stamp, = mine.stamp(0, "roof fall")
    until(lambda: time.sleep(2) or mine.got(0, stamp.id)["clear"], "a clear stamp")
    say("clear, with copies at", mine.holders(stamp))
    mine.heal()
    until(lambda: time.sleep(1) or mine.records(0)["exposed"], "the doubt")
    time.sleep(20)
    if not CONTROL:
        mine.stop(NEAR)
    time.sleep(120)
    clear, exposed, holders = mine.got(0, stamp.id)["clear"], mine.records(0)["exposed"], mine.holders(stamp)
    fall = [*range(NEAR + 1), *range(FAR, max(holders) + 1)]
    say(f"clear is {clear}, exposed {exposed}, copies at {holders}")
    if len(fall) <= 20:
        mine.stop(*set(fall) & set(mine.running))
    require(mine.holders(stamp) or (clear is not True and exposed > 0),
            f"`get` said clear={clear} and `status` exposed={exposed}, but a fall on {len(fall)} adjacent devices "
            f"took all the copies, at {holders}")
