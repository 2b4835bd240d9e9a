"""The hosts keep their rated chips in local time, an hour east. Those have lost 3 s, and are set from the hosts' clocks
while the daemons run, as by `hwclock --systohc`. Nothing is paused, and no power is lost.

Right: later intervals fit the time line. With CONTROL=1 the chips are in UTC, and are corrected all the same.
"""

import time
from pathlib import Path

from rig.chips import CONTROL, TimeLine, add_chip, battery_mine, hide_chips


def case(folder: Path) -> None:
    ahead = (0 if CONTROL else 3600) - 3
    hide_chips()
    add_chip("rtc0", lambda: time.time() + ahead)
    line = TimeLine(battery_mine(folder))
    ahead += 3
    time.sleep(20)
    line.require_kept()
