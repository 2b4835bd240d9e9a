"""An anchor's feed is a second wrong, at the far end of a surveyed tunnel. Its neighbours flag it, and it gets no GO.

The mine's one gateway then restarts. The anchor is as flagged as before, so it must still be a no-go.
With CONTROL=1 nothing restarts.
"""

import time
from pathlib import Path

from rig import Bridge, Mine, require, status, until
from rig.fleet import CONTROL, change, goes, kinds, say


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0], anchors=[7, 8, 9])
    for first in range(7):
        change(mine, 0, "survey", *(f"--together=post-{number}" for number in range(first, first + 4)))
    mine.install(*range(10))

    def accusers() -> list[int]:
        return [number for number in (6, 7, 8) for each in status(mine.devices[number], "neighbours")["neighbours"]
                if each["device"] == 9 and each["verdict"].startswith("bad")]

    def times_of_gos(seconds: int) -> list[int]:
        began, given = time.monotonic(), []
        while time.monotonic() < began + seconds:
            if accusers() and goes(mine, 0, "post-9"):
                given.append(round(time.monotonic() - began))
        return given

    with Bridge(mine.devices[7]), Bridge(mine.devices[8]), Bridge(mine.devices[9]) as feed:
        mine.settle()
        until(lambda: not kinds(mine, 0) and status(mine.devices[9])["anchored"], "a healthy mine")
        feed.wrong_ns = 10**9
        until(accusers, "a flag")
        say("GOs at these seconds after the flag:", times_of_gos(60))
        assert not goes(mine, 0, "post-9")
        if not CONTROL:
            mine.stop(0)
            mine.start(0)
        given = times_of_gos(60)
    require(not given, f"a flagged device got GOs at these seconds after the restart: {given}")
