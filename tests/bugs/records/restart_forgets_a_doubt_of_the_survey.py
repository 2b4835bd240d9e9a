"""A tunnel is surveyed, and a stamp at its end gets clear. Then its two ends are joined, so the survey is in doubt,
and the stamp is rightly reported as exposed. Its issuer restarts, and a client asks for the stamp.

One fall can take all its copies, so `clear` must not be true. With CONTROL=1 the issuer does not restart.
"""

import time
from pathlib import Path

from rig import require, until
from rig.fleet import say
from rig.sites import CONTROL, Site

DEVICES = 28
NEAR, FAR = 5, 21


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
    mine.heal()
    until(lambda: time.sleep(2) or mine.records(0)["exposed"], "the survey to be doubted")
    time.sleep(70)
    holders = mine.holders(stamp)
    fall = NEAR + 1 + max(holders) + 1 - min(FAR, *(number for number in holders if number > NEAR))
    assert fall <= 20, holders
    for turn in range(8):
        if not CONTROL:
            mine.stop(0)
            mine.start(0)
        began = time.monotonic()
        while time.monotonic() < began + 10:
            require(mine.got(0, stamp.id).get("clear") is not True,
                    f"{time.monotonic() - began:.1f} s after restart {turn + 1}, `get` says clear=true, though a fall "
                    f"on {fall} adjacent devices takes all the copies, at {holders}")
            time.sleep(0.1)
        say("not called clear")
