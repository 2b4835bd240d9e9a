"""A stamp has been exposed for 70 s when its issuer dies. Its holders must then say that it is exposed, and must not
give it too low an age, even after they restart. With CONTROL=1 the issuer lives, and restarts with them.
"""

import time
from pathlib import Path

from rig import require
from rig.sites import CONTROL, Site


def case(folder: Path) -> None:
    mine = Site(folder, 7)
    mine.settle()
    stamp, = mine.stamp(3, "roof fall")
    issued = time.monotonic()
    time.sleep(70)
    assert mine.records(3)["exposed_for_s"] >= 69
    wrong = []

    def first_report(when: str) -> None:
        began = time.monotonic()
        while not (said := max(mine.records(one)["exposed_for_s"] for one in mine.running)):
            assert time.monotonic() - began < 120
            time.sleep(2)
        if said < 60:
            wrong.append(f"{when}, nothing was exposed for {time.monotonic() - began:.0f} s, and then a stamp of "
                         f"{time.monotonic() - issued:.0f} s was exposed for {said} s")

    if not CONTROL:
        mine.stop(3)
    first_report("after the issuer died")
    running = list(mine.running)
    mine.stop()
    mine.start(*running)
    first_report("after a restart")
    assert mine.holders(stamp)
    require(not wrong, "; ".join(wrong))
