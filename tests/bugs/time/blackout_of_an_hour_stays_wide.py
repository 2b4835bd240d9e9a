"""A mine with the default ratings and battery calendars, whose steps are rated at 8 ms, has a blackout of an hour.

Right: it is tight after about four minutes, and two more for the hour. This allows eight.
With CONTROL=1, the oscillators are rated as in the lab's mines.
"""

import time
from pathlib import Path

from rig import Mine, require, within
from rig.chips import CONTROL, add_chip, cut_power, hide_chips


def case(folder: Path) -> None:
    passed = 0
    hide_chips()
    add_chip("rtc0", lambda: time.time() + passed)
    ratings = ["--offset-ppm", 50, "--shock-ppm", 2, "--wander-ppb-s", 30] if CONTROL else []
    mine = Mine(folder, 5, reach=4, init=["--calendar", "battery", "--calendar-tick-ms", 1008, *ratings])
    mine.settle()
    time.sleep(30)
    cut_power(mine)
    passed = 3600
    time.sleep(1)
    mine.start()

    def half_width() -> float:
        interval = mine.client(0).now().interval
        return interval.half_width_ns if interval else float("inf")

    tight = within(480, lambda: half_width() <= 200_000)
    require(tight, f"eight minutes after the blackout, the interval is +-{half_width() / 1e6:.0f} ms")
