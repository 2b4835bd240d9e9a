"""All guests of an anchored mine with rated chips are paused, and their dates are put right as they wake. The feeds
are lost meanwhile. The daemons start again 15 s later, while they still wait for the feeds to rule on the leap.

Right: no false gap. With CONTROL=1 they run on.
"""

import contextlib
import time
from pathlib import Path

from _hidden_pause import hidden_pause, require_a_true_gap
from rig import NtpServer
from rig.hosts import CONTROL, Guests, fit_chip


def case(folder: Path) -> None:
    fit_chip(time.time)
    mine = Guests(folder, 5, reach=4, anchors=[0, 1], init=["--calendar", "battery"])
    with contextlib.ExitStack() as feeds:
        for number in (0, 1):
            mine.feed(number, feeds.enter_context(NtpServer()))
        mine.await_anchor()
        time.sleep(10)
        before = mine.timed_stamp(3, "before")
        with hidden_pause(mine):
            feeds.close()
    time.sleep(15)
    if not CONTROL:
        mine.stop()
        mine.start()
    require_a_true_gap(mine, 3, before)
