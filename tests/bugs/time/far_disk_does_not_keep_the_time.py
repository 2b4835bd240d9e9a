"""A mine began on hosts whose dates were ten minutes fast. At one end of its tunnel the disks refuse every write for
150 s, and those devices go on giving times by the sound disks a few hops away. The power fails. All hosts come back,
with their disks and the right date, and the authority starts the new era that a default mine then needs.

Right: no device's time goes back. With CONTROL=1 all disks are sound.
"""

import os
import resource
import time
from pathlib import Path

from rig import require, text, until, within
from rig.hosts import CONTROL, Guests, say

SIZE = 10
FAULTY = range(0 if CONTROL else int(os.environ.get("DISKS", 6)))


def case(folder: Path) -> None:
    mine = Guests(folder, SIZE, reach=3)

    def times() -> list[int]:
        time.sleep(1)
        return [int(mine.json(number, "now").get("time_ns") or 0) for number in range(SIZE)]

    for number in range(SIZE):
        mine.set_clocks(number, ahead=600 * 10**9)
    mine.start()
    until(lambda: all(times()), "a time")
    time.sleep(10)
    for number in FAULTY:
        resource.prlimit(mine.running[number].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    time.sleep(int(os.environ.get("FOR", 150)))
    before = times()
    mine.cut_power()
    for number in range(SIZE):
        mine.set_clocks(number)
    mine.start(*range(int(os.environ.get("BACK", SIZE))))
    time.sleep(15)
    say(text("roster", "new-era", "--mine", mine.authority, "--device", mine.devices[0]))
    after = [0] * SIZE

    def all_answer() -> bool:
        after[:] = [first or now for first, now in zip(after, times())]
        return all(after)

    within(150, all_answer)
    steps = {number: round((new - old) / 1e9, 1) for number, (old, new) in enumerate(zip(before, after)) if old and new}
    say("steps, in seconds:", steps)
    require(min(steps.values(), default=0) >= 0, f"time went back on devices that kept their disks: {steps} s")
