"""A controller stamps both ends of a span in one batch, with readings between. Either it stamps each end twice with one
file, as for two detonators, or the ends are over a second and 256 events apart. Only the first end's record is given.

Right: nothing is proven within 40 ms. With CONTROL=1 the last end's record is given too.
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
    device, proven = mine.client(1), []
    for name, copies, span_ms, between in (("stamped twice", 2, 50, 40), ("far apart", 1, 1500, 300)):
        first = device.capture()
        time.sleep(span_ms / 1000 + 0.05)
        begins, ends = ([meshtime.Event.of(name.encode(), at=each) for _ in range(copies)]
                        for each in (first, meshtime.Moment(first.counter_ns + span_ms * 1_000_000, first.boot)))
        readings = [meshtime.Event.of(os.urandom(200), at=first, carry=True) for _ in range(between)]
        stamps = device.stamp_all(begins + readings + ends)
        given = [stamps[0], stamps[-1]] if CONTROL else stamps[:1]
        for stamp in given:
            (folder / stamp.id).write_bytes(stamp.record)
        assert stamps[0].answer.interval
        done = meshtime_run("shots", *(folder / each.id for each in given), "--roster", mine.roster, "--controllers", 1,
                            "--at", sum(stamps[0].answer.interval) // 2, "--within-us", 40_000)
        assert done.returncode in (0, 1), done.stderr
        if done.returncode == 0:
            proven.append(name)
    require(not proven, f"a first end alone proves a shot whose ends are {' or '.join(proven)}")
