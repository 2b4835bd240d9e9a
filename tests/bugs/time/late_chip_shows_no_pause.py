"""The hosts of a mine with `--calendar battery` have new chips, which read 2000. Once the mine runs they are set with
`hwclock --systohc`, as the manual says. A minute later all guests are paused for 10 s, and their chips run on.

A chip that leaps "shows that the host was paused, whatever its rating". With CONTROL=1 the chips are set before the
daemons start.
"""

import time
from pathlib import Path

from rig import require
from rig.hosts import CONTROL, Guests, fit_chip, half_width_us


def case(folder: Path) -> None:
    behind = 0 if CONTROL else int(time.time()) - 946_684_800
    fit_chip(lambda: time.time() - behind)
    mine = Guests(folder, 5, reach=4, init=["--calendar", "battery"])
    mine.settle()
    time.sleep(10)
    behind = 0
    time.sleep(60)
    print("warnings:", mine.json(1, "status")["warnings"])
    before, began = mine.json(1, "now"), time.monotonic_ns()
    with mine.frozen(range(5), apart_s=0):
        time.sleep(10)
    time.sleep(90)
    least, after = time.monotonic_ns() - began, mine.json(1, "now")
    if after["latest_ns"] is not None:
        late = (int(before["earliest_ns"]) + least * 9995 // 10000 - int(after["latest_ns"])) / 1e9
        require(late <= 0, f"90 s after the pause, an answer of +-{half_width_us(after)} us is {late:.1f} s behind")
