"""Hosts with no systemd, as in containers, have rated chips that are an hour ahead of their dates. Nothing ever sets
them. All are rebooted in good order.

Right: the chips ran on, so the time is back within minutes, as it is with 0.5. With CONTROL=1 the power is cut instead.
"""

import signal
import time
from pathlib import Path

from rig import require, within
from rig.chips import CONTROL, add_chip, battery_mine, cut_power, hide_chips


def case(folder: Path) -> None:
    hide_chips()
    add_chip("rtc0", lambda: time.time() + 3600)
    mine = battery_mine(folder)
    if not CONTROL:
        mine.stop(how=signal.SIGTERM)
    cut_power(mine)
    mine.start()
    back = within(200, mine.synchronized)
    answer = mine.client(0).now()
    require(back, f"there is no time after 200 s: {answer.reason}")
    require(answer.interval and answer.interval.half_width_ns < 10**9, f"the interval is {answer.interval}")
