"""The chips lose their date in a blackout of 20 s, and the daemons say so. Then they are set, as the manual advises,
from hosts whose clocks stood still in the blackout.

Right: a chip that was seen to have lost its date never measures that blackout, so the mine gives no time.
With CONTROL=1, the chips are not set.
"""

import time
from pathlib import Path

from rig import status
from rig.chips import CONTROL, TimeLine, add_chip, battery_mine, cut_power, hide_chips


def case(folder: Path) -> None:
    lost = 0.0
    hide_chips()
    add_chip("rtc0", lambda: time.time() - lost)
    mine = battery_mine(folder)
    line = TimeLine(mine)
    cut_power(mine)
    lost = time.time() - 946_684_800
    time.sleep(20)
    mine.start()
    time.sleep(15)
    assert any("rtc0 has lost its date" in each for each in status(mine.devices[0])["warnings"])
    if not CONTROL:
        lost = 20
    line.require_kept()
