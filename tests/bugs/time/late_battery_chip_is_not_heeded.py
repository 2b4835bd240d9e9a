"""Each host has two chips. rtc1 has a battery, runs on, and is never set. rtc0 stands still in a blackout of 20 s.
At boot, rtc1's driver loads a second after the daemons have started.

Right: the folder's `chips` file names both, and they disagree, so the blackout is not measured by rtc0.
With CONTROL=1, the driver loads first.
"""

import time
from pathlib import Path

from rig.chips import CHIPS, CONTROL, TimeLine, add_chip, battery_mine, cut_power, hide_chips, load_driver


def case(folder: Path) -> None:
    lost = 0.0
    hide_chips()
    add_chip("rtc0", lambda: time.time() - lost)
    add_chip("rtc1")
    mine = battery_mine(folder)
    line = TimeLine(mine)
    cut_power(mine)
    lost = 20
    time.sleep(lost)
    if not CONTROL:
        (CHIPS / "rtc1").unlink()
    mine.start()
    time.sleep(1)
    if not CONTROL:
        load_driver("rtc1")
    line.require_kept()
