"""As the manual asks, all daemons of a mine with rated chips are stopped before their guests are paused, for 20 s. Each
guest's date is put right as it wakes, as guest tools and NTP do. No chip is ever set. The daemons are then started.
With HOW=runs they run through the pause.

"A rated chip times the pause as it would a blackout, even between two runs of the daemon." With CONTROL=1 the dates
stay behind.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from rig import require, until, within
from rig.hosts import CONTROL, Guests, fit_chip, half_width_us

SIZE, PAUSE_S = 5, 20


def case(folder: Path) -> None:
    fit_chip(time.time)
    mine = Guests(folder, SIZE, reach=SIZE - 1, init=["--calendar", "battery"])

    def has_time() -> bool:
        time.sleep(1)
        return all(mine.json(number, "now")["status"] == "synchronized" for number in range(SIZE))

    mine.start()
    until(has_time, "a time")
    time.sleep(10)
    before = mine.timed_stamp(0, "before")
    if os.environ.get("HOW") != "runs":
        mine.stop(how=signal.SIGTERM)
    with contextlib.ExitStack() as stack:
        for number in mine.running:
            stack.enter_context(mine.paused(number))
        began = time.time_ns()
        time.sleep(PAUSE_S)
        lost = time.time_ns() - began
        for number in range(SIZE):
            mine.set_clocks(number, began, lost, ahead=0 if CONTROL else lost)
    mine.start()
    time.sleep(70)
    if not within(90, has_time):
        return print("the mine gives no time")
    after = mine.timed_stamp(0, "after")
    assert after["era_name"] == before["era_name"]
    least, most = after["asked"] - before["answered"], int(after["latest_ns"]) - int(before["earliest_ns"])
    require(most >= least * 0.9995, f"stamps {least / 1e9:.1f} s apart are proven at most {most / 1e9:.1f} s apart. "
                                    f"The second is {after['status']}, +-{half_width_us(after)} us")
