"""Hosts set their chips 0.9 s forward, as under chrony's `rtcsync`, and the power fails before their next save.

They start late in the chips' second before the blackout, and early after it, which is the worst for a reader that
does not find its edge.
"""

import time
from pathlib import Path

from _chip import add_chip, hide_chips, require_one_time_line
from rig import Mine
from rig.chips import RATED_CHIPS


def case(folder: Path) -> None:
    ahead = 0.0

    def start_at(phase: float) -> None:
        for number in range(5):
            time.sleep((phase - time.time() - ahead) % 1)
            mine.start(number)

    hide_chips()
    add_chip("rtc0", lambda: time.time() + ahead)
    mine = Mine(folder, 5, reach=4, init=RATED_CHIPS)
    start_at(0.8)
    mine.settle()
    time.sleep(32 - (mine.client(0).now().time_ns or 0) / 1e9 % 30)
    ahead = 0.9
    time.sleep(12)
    require_one_time_line(mine, lambda: start_at(0.05))
