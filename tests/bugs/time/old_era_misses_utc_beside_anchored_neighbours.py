"""A mine began a minute behind true time. It gets feeds, and a new era as the manual says, while a heading is cut off.
Once the way is open, and a device there has had the new roster for 10 s, its interval must hold true time as long as
its neighbour says `anchored`. Meanwhile somebody watches its `status`, which has a forecast.

With CONTROL=1 nothing is cut off.
"""

import time
from collections.abc import Sequence
from pathlib import Path

from rig import Bridge, require, text, until
from rig.hosts import CONTROL, Site, true_ns

AHEAD_NS = 60 * 10**9
NEIGHBOUR, DEVICE = 7, 8


def case(folder: Path, asked_of_it: Sequence[object] = ("status",)) -> None:
    mine = Site(folder, 12, anchors=[1, 2, 3], voters=range(7))
    mine.settle()
    neighbour, device = mine.client(NEIGHBOUR), mine.client(DEVICE)
    roster = mine.devices[DEVICE] / "roster"
    before = roster.read_bytes()
    with Bridge(mine.devices[1], AHEAD_NS), Bridge(mine.devices[2], AHEAD_NS), Bridge(mine.devices[3], AHEAD_NS):
        until(lambda: device.now().true_interval, "news of the feeds")
        if not CONTROL:
            mine.cut(range(DEVICE), range(DEVICE, 12))
        text("roster", "new-era", "--mine", mine.authority, "--device", mine.devices[0])
        if not CONTROL:
            until(lambda: neighbour.now().anchored, "an anchored era")
            mine.heal()
        until(lambda: mine.json(DEVICE, *asked_of_it) and roster.read_bytes() != before, "the roster to come")
        joined, wrong = time.monotonic(), ""
        while (after := time.monotonic() - joined) < 60:
            asked, answer = true_ns() + AHEAD_NS, device.now()
            if after > 10 and neighbour.now().anchored and answer.interval and answer.interval.latest_ns < asked:
                wrong = (f"{after:.0f} s after it got the roster, beside an anchored neighbour, it said {answer}, "
                         f"which misses true time by {(asked - answer.interval.latest_ns) / 1e9:.0f} s")
            time.sleep(0.2)
        until(lambda: neighbour.now().anchored, "an anchored era")
    require(not wrong, wrong)
