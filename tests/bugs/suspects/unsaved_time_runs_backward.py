"""A mine began on hosts whose dates were ten minutes fast. Its disks refuse every write for 150 s, and the power fails.
The hosts come back with the right date, and the authority starts the new era that a default mine then needs.

Right: no device's time goes back. With HOW=full the disks are only full. With CONTROL=1 they are sound.
"""

import os
import resource
import time
from pathlib import Path

from rig import fill, require, text, until, within
from rig.hosts import CONTROL, Guests, say

HOW = "sound" if CONTROL else os.environ.get("HOW", "unwritable")
SIZE = 5
FAULTY = range(int(os.environ.get("DISKS", SIZE)))


def case(folder: Path) -> None:
    mine = Guests(folder, SIZE, reach=4, disks_mb=dict.fromkeys(range(SIZE), 32))

    def times() -> list[int]:
        time.sleep(1)
        return [int(mine.json(number, "now").get("time_ns") or 0) for number in range(SIZE)]

    for number in range(SIZE):
        mine.set_clocks(number, ahead=600 * 10**9)
    mine.start()
    until(lambda: all(times()), "a time")
    time.sleep(10)
    for number in FAULTY:
        if HOW == "full":
            fill(mine.devices[number])
        if HOW == "unwritable":
            resource.prlimit(mine.running[number].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    time.sleep(150)
    before = times()
    say([mine.json(number, "now")["status"] for number in range(SIZE)],
        [line for line in mine.at(0, "status").stdout.splitlines() if line.startswith("Warning")])
    mine.cut_power()
    for number in range(SIZE):
        mine.set_clocks(number)
        (mine.devices[number] / "filler").unlink(missing_ok=True)
    mine.start()
    time.sleep(15)
    say(text("roster", "new-era", "--mine", mine.authority, "--device", mine.devices[0]))
    after = [0] * SIZE

    def all_answer() -> bool:
        after[:] = [first or now for first, now in zip(after, times())]
        return all(after)

    within(120, all_answer)
    steps = [round((new - old) / 1e9, 1) for old, new in zip(before, after) if old and new]
    say("steps, in seconds:", steps)
    require(min(steps, default=0) >= 0, f"time went back on devices that kept their disks: {steps} s")
