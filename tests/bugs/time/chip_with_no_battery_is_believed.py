"""Each host has two chips. rtc1 has a battery, runs on, and is never set. rtc0 has none, and is loaded from rtc1 at
boot, in whole seconds, which loses 0.7 s. Then comes one plain blackout.

Right: the blackout is measured by rtc1, or with a doubt that covers both, or not at all.
With CONTROL=1, rtc0 loses its date instead.
"""

import time
from pathlib import Path

from rig.chips import CONTROL, TimeLine, add_chip, battery_mine, cut_power, hide_chips


def case(folder: Path) -> None:
    lost = 0.0
    hide_chips()
    add_chip("rtc0", lambda: time.time() - lost)
    add_chip("rtc1")
    mine = battery_mine(folder)
    line = TimeLine(mine)
    cut_power(mine)
    lost = time.time() - 946_684_800 if CONTROL else 0.7
    time.sleep(2)
    mine.start()
    line.require_kept()
