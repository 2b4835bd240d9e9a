"""Both ends of a span of 50 ms are stamped in one batch, with 40 readings of 200 bytes between them. So the entry of
the first ends for its size, with under 64 stamps. That record alone proves no shot.

With CONTROL=1 there are four readings, so that one entry holds both ends.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require
from rig.inquiry import CONTROL, meshtime_run


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    device = mine.client(1)
    first = device.capture()
    time.sleep(0.1)
    last = meshtime.Moment(first.counter_ns + 50_000_000, first.boot)
    readings = [meshtime.Event.of(os.urandom(200), at=first, carry=True) for _ in range(4 if CONTROL else 40)]
    stamp, *_ = device.stamp_all([meshtime.Event.of(b"shot", at=first), *readings, meshtime.Event.of(b"shot", at=last)])
    assert stamp.answer.interval
    (folder / "record").write_bytes(stamp.record)
    done = meshtime_run("shots", folder / "record", "--roster", mine.roster, "--controllers", 1,
                        "--at", sum(stamp.answer.interval) // 2, "--within-us", 40_000)
    require(done.stdout.startswith("NOT PROVEN"), f"the first end alone proves the shot: {done.stdout}")
