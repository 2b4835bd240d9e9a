"""Two anchors each have an NTP server of their own, but both of those follow one that is 5 s fast.

Right: that anchors nothing, and `status` says why. With CONTROL=1 each follows another, and the mine is anchored.
"""

import time
from pathlib import Path

from rig import require, within
from rig.hosts import CONTROL, Site
from rig.outside import Ntpd


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4, anchors=[0, 1])
    with Ntpd(2, lambda _: None, 1) as first, Ntpd(2, lambda _: None, 2 if CONTROL else 1) as second:
        first.ahead_s = second.ahead_s = 5
        mine.feed(0, first)
        mine.feed(1, second)
        mine.settle()
        anchored = within(45, lambda: time.sleep(1) or mine.client(4).now().anchored)
        assert anchored or not CONTROL
        require(CONTROL or not anchored, "the mine is anchored on the word of one server")
        require(CONTROL or any("one feed" in each for each in mine.json(0, "status")["warnings"]), "nothing warns")
