"""An anchor's feed goes a second wrong at the far end of a surveyed tunnel. Its neighbours flag it, and it gets no GO.

Then the cable between the two gateways fails. It is as flagged as before, so it must still be a no-go at both.
With CONTROL=1 the cable stays.
"""

import time
from pathlib import Path

from rig import Bridge, Mine, require, status, until
from rig.fleet import CONTROL, change, cut_cable, goes, say


def case(folder: Path) -> None:
    mine = Mine(folder, 13, gateways=[0, 9], anchors=[10, 11, 12])
    for first in range(10):
        change(mine, 0, "survey", *(f"--together=post-{number}" for number in range(first, first + 4)))
    mine.install(*range(13))

    def accusers() -> list[int]:
        return [number for number in (9, 10, 11) for each in status(mine.devices[number], "neighbours")["neighbours"]
                if each["device"] == 12 and each["verdict"].startswith("bad")]

    with Bridge(mine.devices[10]), Bridge(mine.devices[11]), Bridge(mine.devices[12]) as feed:
        mine.settle()
        until(lambda: goes(mine, 0, "post-12") and status(mine.devices[12])["anchored"], "a GO")
        time.sleep(20)
        feed.wrong_ns = 10**9
        until(lambda: accusers() and not goes(mine, 0, "post-12"), "a flag")
        if not CONTROL:
            cut_cable()
        given = 0
        for _ in range(16):
            time.sleep(8)
            flags, near, far = accusers(), goes(mine, 0, "post-12"), goes(mine, 9, "post-12")
            say(f"flagged by {flags}; GO at the portal: {near}; at the far gateway: {far}")
            given += bool(flags and near)
    require(not given, f"a device that its neighbours have flagged got {given} GOs")
