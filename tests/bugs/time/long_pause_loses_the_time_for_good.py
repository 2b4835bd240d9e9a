"""All guests of a mine with no feed are paused for 40 s. Their chips run on, and are rated `battery`.

Right: the mine gets its time back unaided, as it does after a blackout of that length. With CONTROL=1 it is 10 s.
"""

import time
from pathlib import Path

from rig import require, until, within
from rig.hosts import CONTROL, Guests, fit_chip

SIZE = 5


def case(folder: Path) -> None:
    fit_chip(time.time)
    mine = Guests(folder, SIZE, reach=SIZE - 1, init=["--calendar", "battery"])

    def has_time() -> bool:
        time.sleep(1)
        return all(mine.json(number, "now")["status"] == "synchronized" for number in range(SIZE))

    mine.start()
    until(has_time, "a time")
    time.sleep(10)
    with mine.frozen(range(SIZE)):
        time.sleep(10 if CONTROL else 40)
    until(lambda: all(mine.answers(number) for number in range(SIZE)) and not has_time(), "a chip's reading")
    require(within(240, has_time), f"240 s after the pause there is no time: {mine.json(0, 'now')['reason']}")
