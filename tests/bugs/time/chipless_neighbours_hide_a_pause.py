"""Three of five guests have chips. All are paused, and their dates are put right as they wake.

Right: no false gap. Three chips show the leap, and a host with no chip says nothing against it. With CONTROL=1 only one
guest has no chip.
"""

import time
from pathlib import Path

from _hidden_pause import hidden_pause, require_a_true_gap
from rig.hosts import CONTROL, Guests, fit_chip

NO_CHIP = ("unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /sys/class && exec "$@"', "-")


def case(folder: Path) -> None:
    fit_chip(time.time)
    mine = Guests(folder, 5, reach=4)
    for number in (4,) if CONTROL else (3, 4):
        mine.launch(number, *NO_CHIP)
    mine.start()
    mine.settle()
    time.sleep(10)
    before = mine.timed_stamp(0, "before")
    with hidden_pause(mine):
        pass
    require_a_true_gap(mine, 0, before)
