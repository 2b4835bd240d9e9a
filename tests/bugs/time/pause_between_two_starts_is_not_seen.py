"""The manual says not to pause a virtual machine while its daemon runs. So all daemons of a mine with no feed are
stopped, their guests are paused for 20 s, and they are started again. Each guest's chip has run on, and is rated.

Right: no interval misses the mine's time line. With CONTROL=1 all the clocks run on.
"""

import signal
import time
from pathlib import Path

from rig import require, until, within
from rig.hosts import CONTROL, Guests, fit_chip, half_width_us

SIZE = 5
PAUSE_S = 20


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
    mine.stop(how=signal.SIGTERM)
    time.sleep(PAUSE_S)
    for number in () if CONTROL else range(SIZE):
        mine.set_clocks(number, lost=PAUSE_S * 10**9)
    mine.start()
    if not within(120, has_time):
        return print("the mine gives no time")
    time.sleep(10)
    after = mine.timed_stamp(0, "after")
    assert after["era_name"] == before["era_name"]
    least, most = after["asked"] - before["answered"], int(after["latest_ns"]) - int(before["earliest_ns"])
    require(most >= least * 0.9995, f"stamps {least / 1e9:.1f} s apart are proven at most {most / 1e9:.1f} s apart. "
                                    f"The second is {after['status']}, +-{half_width_us(after)} us")
