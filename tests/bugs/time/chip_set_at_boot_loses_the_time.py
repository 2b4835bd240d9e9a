"""After a plain blackout, the hosts correct their chips by 2 s, three seconds after the daemons have started and read
them, as NTP does at boot.

Right: each counter has carried the time since that reading, so the mine gets its time back.
With CONTROL=1, the chips are not corrected. With REBOOT=0, the daemons only restart.
"""

import os
import time
from pathlib import Path

from rig import require, within
from rig.chips import CONTROL, add_chip, battery_mine, cut_power, hide_chips


def case(folder: Path) -> None:
    ahead = 2.0
    hide_chips()
    add_chip("rtc0", lambda: time.time() + ahead)
    mine = battery_mine(folder)
    mine.stop() if os.environ.get("REBOOT") == "0" else cut_power(mine)
    mine.start()
    time.sleep(3)
    if not CONTROL:
        ahead = 0
    back = within(200, mine.synchronized)
    require(back, f"there is no time after 200 s: {mine.client(0).now().reason}")
