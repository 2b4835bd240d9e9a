"""In a mine with no feed, all hosts' dates and chips are set 20 s forward at once, just after `wait` assures a bound.

Right: the daemon keeps running, so the bound lasts as long as was assured. With CONTROL=1 nothing is set.
The devices read just what they do in corrected_date_hides_a_pause_of_running_daemons.py, where that bound is wrong.
"""

import time
from pathlib import Path

from rig import require
from rig.hosts import CONTROL, Guests, fit_chip

SIZE, DEVICE, LIMIT_US = 5, 2, 3000


def case(folder: Path) -> None:
    step_s = 0
    fit_chip(lambda: time.time() + step_s)
    mine = Guests(folder, SIZE, reach=SIZE - 1)
    mine.settle()
    assured = 0.0
    while assured < 15:
        time.sleep(1)
        began = time.monotonic()
        assured = int(mine.json(DEVICE, "wait", "--within-us", LIMIT_US)["assured_ns"] or 0) / 1e9
    step_s = 0 if CONTROL else 20
    for number in range(SIZE):
        mine.set_clocks(number, ahead=step_s * 10**9)
    while True:
        answer = mine.client(DEVICE).now()
        if (passed := time.monotonic() - began) > assured:
            return
        require(answer.interval and answer.interval.half_width_ns <= LIMIT_US * 1000,
                f"{passed:.1f} s into an assurance of {assured:.0f} s it is {answer.status.name}: {answer.reason}")
        time.sleep(0.1)
