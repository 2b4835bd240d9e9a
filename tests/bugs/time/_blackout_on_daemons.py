"""Times five daemons through a blackout with no feed. It takes six minutes, so it is run by hand, with `run-case`.

They run for RUN seconds and are off for OFF, and their chip gains PPM. WIPE=1 empties a disk, and STOP=1 stops them
in good order.
"""

import os
import signal
import time
from pathlib import Path

from rig import Mine, require, within
from rig.chips import add_chip, cut_power, hide_chips


def case(folder: Path) -> None:
    gain, passed, began = float(os.environ.get("PPM", 0)) / 1e6, 0.0, time.time()
    hide_chips()
    add_chip("rtc0", lambda: began + (time.time() + passed - began) * (1 + gain))
    mine = Mine(folder, 5, reach=4, init=["--calendar", "battery", "--calendar-tick-ms", 1008])
    mine.settle()
    time.sleep(int(os.environ.get("RUN", 60)))
    if os.environ.get("STOP") == "1":
        mine.stop(how=signal.SIGTERM)
    cut_power(mine)
    if os.environ.get("WIPE") == "1":
        mine.wipe(4)
    passed = int(os.environ.get("OFF", 5))
    time.sleep(1)
    back = time.monotonic()
    mine.start()

    def is_tight(number: int) -> bool:
        interval = mine.client(number).now().interval
        return interval is not None and interval.half_width_ns <= 200_000

    within(600, lambda: all(map(is_tight, mine.running)))
    took = time.monotonic() - back
    print(f"tight after {took:.0f} s")
    require(took <= 240, "that is over the promised four minutes")
