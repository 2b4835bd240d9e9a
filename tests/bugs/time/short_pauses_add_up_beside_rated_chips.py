"""All guests of a mine with no feed are paused for 0.5 s, eight times, as by snapshots. Their rated chips run on, and
end 4 s ahead of both the counters and the dates.

Right: a paused device is wrong only until it "reads a chip that" ran on (bound.md). This allows it the chip's tick and
as much again. With CONTROL=1 there is one pause of 4 s.
"""

import time
from pathlib import Path

from rig import require, until
from rig.chips import RATED_CHIPS
from rig.hosts import CONTROL, Guests, fit_chip, half_width_us

SIZE = 5


def case(folder: Path) -> None:
    fit_chip(time.time)
    mine = Guests(folder, SIZE, reach=SIZE - 1, init=RATED_CHIPS)
    mine.settle()
    time.sleep(10)
    before, lost = mine.timed_stamp(0, "before"), 0
    for seconds in [4.0] if CONTROL else [0.5] * 8:
        with mine.frozen(range(SIZE), clocks_too=False):
            began = time.time_ns() - lost
            time.sleep(seconds)
            lost = time.time_ns() - began
            for number in range(SIZE):
                mine.set_clocks(number, began, lost)
        time.sleep(10)
    time.sleep(60)
    until(lambda: mine.json(0, "now")["status"] == "synchronized", "a time")
    after = mine.timed_stamp(0, "after")
    least, most = after["asked"] - before["answered"], int(after["latest_ns"]) - int(before["earliest_ns"])
    require(most >= least - 2e9, f"stamps {least / 1e9:.1f} s apart are proven at most {most / 1e9:.1f} s apart. "
                                 f"The second is {after['status']}, +-{half_width_us(after)} us")
