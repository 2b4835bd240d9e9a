"""The feeds of an anchored mine, with default ratings, fail for under a minute. Meanwhile all its guests are paused for
8 s. Their chips show that, so the bounds rightly hold both a pause and none. Then the feeds come back.

Right: they soon close those bounds. With CONTROL=1 the feeds never fail.
WATCH_S is how long it waits.
"""

import os
import time
from pathlib import Path

from rig import NtpServer, require, within
from rig.hosts import CONTROL, Guests, fit_chip, half_width_us, say

SIZE, PAUSE_S = 6, 8
WATCH_S = int(os.environ.get("WATCH_S", 150))


def case(folder: Path) -> None:
    fit_chip(time.time)
    mine = Guests(folder, SIZE, reach=3, anchors=[0, 1])
    said: list[str] = []

    def has_closed() -> bool:
        time.sleep(2)
        answers = [mine.json(number, "now") for number in range(SIZE)]
        now = sorted({f"{each['status']}, +-{half_width_us(each) / 1e6:.1f} s" if each["time_ns"] else each["reason"]
                      for each in answers})
        if now != said:
            say(now)
        said[:] = now
        return all(each["status"] == "synchronized" and half_width_us(each) < 200_000 for each in answers)

    with NtpServer() as first, NtpServer() as second:
        mine.feed(0, first)
        mine.feed(1, second)
        mine.await_anchor()
        time.sleep(10)
        first.wrong_ns = second.wrong_ns = 0 if CONTROL else None
        time.sleep(5)
        with mine.frozen(range(SIZE)):
            time.sleep(PAUSE_S)
        time.sleep(45)
        first.wrong_ns = second.wrong_ns = 0
        closed = within(WATCH_S, has_closed)
        say(mine.at(2, "status").stdout)
        require(closed, f"{WATCH_S} s after two sound feeds came back: {said}")
