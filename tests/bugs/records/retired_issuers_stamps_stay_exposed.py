"""A fall cuts a heading off, and buries a device with an exposed stamp. The device is retired for good, as the manual
says for a buried one, and the way is cleared. Its holders must still get the stamp clear, or say that it is exposed.

With CONTROL=1 the device is not retired.
"""

import time
from pathlib import Path

from rig import require, text, until, within
from rig.sites import CONTROL, Site

DEVICES = 30
FALL = range(20)
ISSUER = 2


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, voters=range(10, 17))
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    mine.cut(range(8), range(8, DEVICES))
    stamp, = mine.stamp(ISSUER, "roof fall")
    assert stamp.copies == 3
    mine.stop(ISSUER)
    until(lambda: time.sleep(2)
          or any(mine.records(one)["exposed"] for one in mine.holders(stamp)), "the holders' report")
    if not CONTROL:
        text("roster", "retire", "--mine", mine.authority, f"post-{ISSUER}", "--for-good")
        mine.install(DEVICES - 1)
    time.sleep(20)
    mine.heal()
    within(150, lambda: time.sleep(3) or any(one not in FALL for one in mine.holders(stamp)))
    holders, exposed = mine.holders(stamp), sum(mine.records(one)["exposed"] for one in mine.running)
    mine.stop(*(one for one in FALL if one != ISSUER))
    require(mine.holders(stamp), f"150 s after the heal the stamp was only at {holders}, all devices together "
                                 f"reported {exposed} exposed, and a fall on 20 took it")
