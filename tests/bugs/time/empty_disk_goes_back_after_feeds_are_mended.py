"""A mine began on feeds that were five minutes fast. They are mended during a blackout, which also costs one device its
disk. Its four neighbours keep theirs, and wait for their ceilings. The era stays the same.

"A device's time never falls, across restarts, lost disks and eras." With CONTROL=1 it keeps its disk too.
"""

import time
from pathlib import Path

from rig import NtpServer, require, within
from rig.hosts import CONTROL, Site, say

FAST_NS = 300 * 10**9


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4, anchors=range(2))
    with NtpServer(FAST_NS) as one, NtpServer(FAST_NS) as two:
        mine.feed(0, one)
        mine.feed(1, two)
        mine.await_anchor()
        time.sleep(35)
        before = mine.client(4).now()
        mine.cut_power()
        one.wrong_ns = two.wrong_ns = 0
        if not CONTROL:
            mine.wipe(4)
        mine.start()
        within(120, lambda: mine.client(4).now().time_ns)
        after = mine.client(4).now()
        say([mine.client(number).now() for number in range(5)])
        assert before.time_ns and after.era_name == before.era_name
        back = (before.time_ns - (after.time_ns or before.time_ns)) / 1e9
        require(back <= 0, f"its time went back by {back:.0f} s, beside four neighbours that knew better")
