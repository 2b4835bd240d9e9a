"""A plain tunnel with no survey makes a hairpin, and a stamp gets clear. A cross-cut opens beside its issuer,
while that is paused for 10 s. That brings the far holder within one fall.

The relays' word is "renewed every 9 minutes". So after 10, the stamp must not be called clear if a fall on 20 adjacent
devices takes all its copies. With CONTROL=1 the issuer is not paused.
"""

import contextlib
import os
import time
from pathlib import Path

from rig import require, until, within
from rig.fleet import say
from rig.sites import CONTROL, Site

DEVICES = 30
NEAR, FAR = 5, 22
ISSUER = int(os.environ.get("ISSUER", 4))


class Hairpin(Site):
    def hears(self, one: int, other: int) -> bool:
        return {one, other} == {NEAR, FAR} or super().hears(one, other)


def case(folder: Path) -> None:
    mine = Hairpin(folder, DEVICES)
    mine.cut([NEAR], [FAR])
    mine.settle()
    time.sleep(60)
    stamp, = mine.stamp(ISSUER, "roof fall")

    def clear() -> bool:
        time.sleep(5)
        return bool(mine.got(ISSUER, stamp.id)["clear"] or not mine.records(ISSUER)["exposed"])

    until(clear, "a clear stamp")
    with contextlib.nullcontext() if CONTROL else mine.paused(ISSUER):
        time.sleep(2)
        mine.heal()
        time.sleep(8)
    say("holed through; copies at", holders := mine.holders(stamp))
    if within(600, lambda: not clear() and mine.records(ISSUER)["exposed"]):
        return say("it is reported as exposed")
    fall = *range(min(holders), max(one for one in holders if one < FAR) + 1), *range(FAR, max(holders) + 1)
    assert len(fall) <= 20
    mine.stop(*fall)
    require(mine.holders(stamp), f"10 minutes after the cross-cut opened the stamp was still called clear, and a fall "
                                 f"on {len(fall)} adjacent devices took it")
