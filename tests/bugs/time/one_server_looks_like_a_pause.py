"""Three anchors ask one NTP server, and so count as one feed. Two more have sound servers of their own. For 30 s the
shared server is 18 s fast, as one is that gives GPS time for UTC. Nothing is paused.

Right: of three feeds the wrong one is outvoted, so the other devices keep their time, and it does not leap.
With CONTROL=1 the server that goes wrong is one that only one anchor asks.
"""

import time
from pathlib import Path

from rig import NtpServer, require
from rig.hosts import CONTROL, Site, true_ns

PLAIN = range(5, 8)


def case(folder: Path) -> None:
    mine = Site(folder, 8, reach=7, anchors=range(5))
    with NtpServer() as shared, NtpServer() as second, NtpServer() as third:
        for number, server in enumerate((shared, shared, shared, second, third)):
            mine.feed(number, server)
        mine.await_anchor()
        time.sleep(35)
        lost = set()
        for passed in range(150):
            (third if CONTROL else shared).wrong_ns = 18 * 10**9 if passed < 30 else 0
            time.sleep(1)
            for number in PLAIN:
                interval = mine.client(number).now().interval
                if not interval:
                    lost.add(passed)
                    continue
                ahead = (interval.earliest_ns - true_ns()) / 1e9
                require(ahead < 1, f"one wrong feed is obeyed: after {len(lost)} s with no time, device {number} is "
                                   f"{ahead:.1f} s ahead, +-{interval.half_width_ns // 1000} us")
        require(not lost, f"one wrong feed is obeyed: sound devices had no time for {len(lost)} s")
