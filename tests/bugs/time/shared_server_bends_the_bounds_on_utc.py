"""Two anchors' NTP servers fail over to one upstream, and so count as one feed. That then leaps 18 s ahead.

Right: any one feed may be wrong, so the other devices' bounds on true time go on holding it.
With CONTROL=1 the servers keep their own upstreams, and one of those leaps.
"""

import time
from pathlib import Path

from rig import require
from rig.hosts import CONTROL, Site, true_ns
from rig.outside import Ntpd


def case(folder: Path) -> None:
    mine = Site(folder, 7, reach=3, anchors=[0, 1])
    with Ntpd(2, lambda _: None, 1) as first, Ntpd(2, lambda _: None, 2) as second:
        mine.feed(0, first)
        mine.feed(1, second)
        mine.await_anchor()
        time.sleep(45)
        if not CONTROL:
            second._upstream = first._upstream
        time.sleep(20)
        first.ahead_s, second.ahead_s = 18, 0 if CONTROL else 18
        misses = []
        for _ in range(60):
            time.sleep(0.5)
            for number in range(2, 7):
                asked, bounds, answered = true_ns(), mine.client(number).now().true_interval, true_ns()
                if bounds and (by := max(bounds.earliest_ns - answered, asked - bounds.latest_ns)) > 0:
                    misses.append(by // 1000)
        require(not misses, f"{len(misses)} bounds on true time miss it, by up to {max(misses, default=0)} us")
