"""Nobody hears the device, and a client repeats its key three times. The next is answered in about 20 s, as any is."""

import time
from pathlib import Path

import meshtime
from rig import Mine, require, until


def case(folder: Path) -> None:
    mine = Mine(folder, 3, reach=2)
    mine.start()
    until(lambda: mine.stamp(0, "warm-up")[0].copies == 3, "both neighbours")
    mine.cut([0], [1, 2], both_ways=False)
    event = meshtime.Event.of(b"event", retry_key="event")
    for _ in range(3):
        mine.client(0).stamp_all([event], timeout_s=1)
    began = time.monotonic()
    mine.client(0).stamp_all([event], timeout_s=45)
    took = time.monotonic() - began
    require(took < 40, f"the answer took {took:.0f} s")
