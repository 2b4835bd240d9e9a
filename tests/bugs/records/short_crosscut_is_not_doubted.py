"""A surveyed tunnel makes a hairpin, and a stamp at its end gets clear. Then a cross-cut is holed through between two
devices that are nine apart. The survey "is doubted within 26 devices of a link that it lacks".

Two minutes later, the stamp must not be called clear if a fall on 20 adjacent devices takes all its copies.
With CONTROL=1 the two devices are twelve apart.
"""

import time
from pathlib import Path

from rig import require, status, until
from rig.fleet import say
from rig.sites import CONTROL, Site

DEVICES = 28
NEAR, FAR = 5, 17 if CONTROL else 14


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
    time.sleep(120)
    assert status(mine.devices[NEAR])["neighbours"] == 7
    clear, exposed, holders = mine.got(0, stamp.id)["clear"], mine.records(0)["exposed"], mine.holders(stamp)
    fall = [*range(NEAR + 1), *range(FAR, max(holders) + 1)]
    say(f"clear is {clear}, exposed {exposed}, copies at {holders}")
    if len(fall) <= 20:
        mine.stop(*fall)
    require(mine.holders(stamp) or (clear is not True and exposed > 0),
            f"`get` said clear={clear} and `status` exposed={exposed}, but a fall on {len(fall)} adjacent devices "
            f"took all the copies, at {holders}")
