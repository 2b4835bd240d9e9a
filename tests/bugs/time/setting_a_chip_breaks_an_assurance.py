"""The hosts' chips were never set. Just after `wait` gives its assurance, they are set, as `status` advises.

Right: the daemon keeps running, so the bound lasts as long as was assured. With CONTROL=1, the chips are not set.
"""

import time
from pathlib import Path

from rig import ask, require
from rig.chips import CONTROL, add_chip, battery_mine, hide_chips


def case(folder: Path) -> None:
    lost = time.time() - 946_684_800
    hide_chips()
    add_chip("rtc0", lambda: time.time() - lost)
    mine = battery_mine(folder)
    assured = 0.0
    while assured < 10:
        time.sleep(1)
        began = time.monotonic()
        assured = int(ask("--device", mine.devices[2], "wait", "--within-us", 2000)["assured_ns"]) / 1e9
    if not CONTROL:
        lost = 0
    while True:
        answer = mine.client(2).now()
        if (passed := time.monotonic() - began) > assured:
            return
        assert mine.running[2].poll() is None
        require(answer.interval and answer.interval.half_width_ns <= 2_000_000,
                f"{passed:.1f} s into an assurance of {assured:.0f} s it is {answer.status.name}: {answer.reason}")
        time.sleep(0.1)
