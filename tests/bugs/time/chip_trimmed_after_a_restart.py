"""The daemons restart with no reboot. Their hosts then trim their chips by 0.7 s, as under chrony's `rtcsync`, and the
power fails 12 s later. The radio is down meanwhile, so that they have not yet got their time back.

Right: as in chip_trimmed_before_a_blackout.py, the trim is saved, and one time line fits the stamps on both sides.
With CONTROL=1, the daemons do not restart first.
"""

import time
from pathlib import Path

from rig.chips import CONTROL, TimeLine, add_chip, battery_mine, cut_power, hide_chips


def case(folder: Path) -> None:
    ahead = 0.0
    hide_chips()
    add_chip("rtc0", lambda: time.time() + ahead)
    mine = battery_mine(folder)
    line = TimeLine(mine)
    mine.cut(range(5), range(5))
    if not CONTROL:
        mine.stop()
        mine.start()
    time.sleep(5)
    ahead = 0.7
    time.sleep(12)
    cut_power(mine)
    mine.heal()
    mine.start()
    line.require_kept()
