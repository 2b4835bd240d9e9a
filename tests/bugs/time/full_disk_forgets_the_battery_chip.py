"""Each host has two chips. rtc1 has a battery, runs on, and is never set. rtc0 stands still in a blackout of 20 s.
Before that the disks are full, and the chips part by 0.2 s, as they do in a few hours.

Right: the two disagree about the blackout, so it is not measured by rtc0. With CONTROL=1, the disks have room.
"""

import time
from pathlib import Path

from rig import Mine, fill
from rig.chips import CONTROL, RATED_CHIPS, TimeLine, add_chip, cut_power, hide_chips


def case(folder: Path) -> None:
    lost = 0.0
    hide_chips()
    add_chip("rtc0", lambda: time.time() - lost)
    add_chip("rtc1")
    mine = Mine(folder, 5, reach=4, init=RATED_CHIPS, disks_mb=dict.fromkeys(range(5), 32))
    mine.settle()
    time.sleep(10)
    line = TimeLine(mine)
    fillers = [] if CONTROL else [fill(device) for device in mine.devices]
    lost = 0.2
    time.sleep(15)
    cut_power(mine)
    lost += 20
    time.sleep(20)
    for filler in fillers:
        filler.unlink()
    mine.start()
    line.require_kept()
