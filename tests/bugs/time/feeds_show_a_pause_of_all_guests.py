"""Every guest of an anchored mine is paused for 10 s, with its clocks. They have no chips, but the NTP servers run on.

Right: once the feeds have shown that, no stamp misses UTC, and the mine is anchored again unaided.
"""

import time
from pathlib import Path

from rig import NtpServer, require, within
from rig.hosts import Guests, misses_by

SIZE, SENSOR = 7, 6


def case(folder: Path) -> None:
    mine = Guests(folder, SIZE, reach=3, anchors=range(2))
    with NtpServer() as one, NtpServer() as two:
        mine.feed(0, one)
        mine.feed(1, two)
        mine.await_anchor()
        time.sleep(35)
        with mine.frozen(range(SIZE), apart_s=0):
            time.sleep(10)

        def is_right(anchored: bool) -> bool:
            time.sleep(1)
            stamp = mine.timed_stamp(SENSOR, "reading")
            return not misses_by(stamp) and stamp["anchored"] >= anchored

        require(within(120, lambda: is_right(False)), "two minutes after the pause, its stamps are still behind")
        require(within(300, lambda: is_right(True)), "the mine is not anchored again")
