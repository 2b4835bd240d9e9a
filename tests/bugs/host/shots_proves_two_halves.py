"""A controller stamps both ends of a span of 50 ms for each of two detonators in one batch, with readings between.
So one entry has the two first ends, and signs that each was parted from its other end.

Right (docs/instruments.md, Firing together): without the other ends, nothing is proven within 40 ms.
With CONTROL=1 only one of the two records is given.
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
    begins, ends = ([meshtime.Event.of(name, at=each) for name in (b"detonator 1", b"detonator 2")]
                    for each in (first, meshtime.Moment(first.counter_ns + 50_000_000, first.boot)))
    readings = [meshtime.Event.of(os.urandom(200), at=first, carry=True) for _ in range(40)]
    stamps = device.stamp_all(begins + readings + ends)
    given = stamps[:1 if CONTROL else 2]
    for stamp in given:
        (folder / stamp.id).write_bytes(stamp.record)
    assert stamps[0].answer.interval
    done = meshtime_run("shots", *(folder / each.id for each in given), "--roster", mine.roster, "--controllers", 1,
                        "--at", sum(stamps[0].answer.interval) // 2, "--within-us", 40_000)
    require(done.returncode == 1, f"two first ends prove a shot that may be 50 ms late: {done.stdout}")
