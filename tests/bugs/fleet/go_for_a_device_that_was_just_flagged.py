"""An anchor's feed goes a second wrong, just after a round of reports. Within seconds, three neighbours flag it.

"A device is a no-go if it is ... flagged by a neighbour", and a GO rests on news that is at most 10 s old.
So there must
be no GO from 10 s after the flags. With CONTROL=1 the questions begin a minute later.
"""

import time
from pathlib import Path

from rig import Bridge, Mine, require, status, until
from rig.fleet import CONTROL, kinds, view


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0], anchors=[7, 8, 9])

    def accusers() -> int:
        return sum(each["device"] == 9 and each["verdict"].startswith("bad") for number in (6, 7, 8)
                   for each in status(mine.devices[number], "neighbours")["neighbours"])

    def have_just_reported() -> bool:
        time.sleep(0.5)
        return all(each["last_heard_s"] < 3 for each in view(mine, 0)["devices"] if each["device"] in (6, 7, 8))

    with Bridge(mine.devices[7]), Bridge(mine.devices[8]), Bridge(mine.devices[9]) as feed:
        mine.settle()
        until(lambda: not kinds(mine, 0) and status(mine.devices[9])["anchored"], "a healthy mine")
        time.sleep(5)
        until(have_just_reported, "a round of reports")
        feed.wrong_ns = 10**9
        until(lambda: accusers() == 3, "the flags")
        flagged, given = time.monotonic(), []
        time.sleep(60 if CONTROL else 10)
        for _ in range(35):
            said = view(mine, 0, "post-9")
            if said["go"] and accusers() == 3:
                given.append((round(time.monotonic() - flagged), said["oldest_news_s"]))
            time.sleep(1)
    require(not given, f"it got {len(given)} GOs; the last (seconds since the flags, oldest news): {given[-1:]}")
