"""The network is down for three minutes. No daemon stops. Meanwhile the chips, which gain 190 ppm on the counters,
pass one second of drift since the daemons started. The first 0.98 s of that is put in at the beginning,
in small steps, to spare 80 minutes of running.

Right: the time comes back after the heal, as it would after a blackout.
With CONTROL=1, the chips have drifted only half as far.
"""

import time
from pathlib import Path

from rig import require, within
from rig.chips import CONTROL, add_chip, battery_mine, hide_chips


def case(folder: Path) -> None:
    ahead, since = 0.0, float("inf")
    hide_chips()
    add_chip("rtc0", lambda: time.time() + ahead + max(time.monotonic() - since, 0) * 190e-6)
    mine = battery_mine(folder)
    for _ in range(10):
        ahead += 0.049 if CONTROL else 0.098
        time.sleep(1)
    mine.cut(range(5), range(5))
    since = time.monotonic()
    time.sleep(180)
    mine.heal()
    back = within(75, mine.synchronized)
    require(back, f"there is no time after the heal: {mine.client(0).now().reason}")
