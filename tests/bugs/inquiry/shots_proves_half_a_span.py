"""Both ends of a span of 50 ms are stamped in one batch. Naming only the first does not prove the shot."""

import time
from pathlib import Path

import meshtime
from rig import Mine, require, text
from rig.inquiry import collected, meshtime_run


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    device = mine.client(1)
    first = device.capture()
    time.sleep(0.1)
    ends = first, meshtime.Moment(first.counter_ns + 50_000_000, first.boot)
    stamp, _ = device.stamp_all([meshtime.Event.of(b"shot 17", at=end, label="shot") for end in ends])
    assert stamp.answer.interval
    archive, aim = collected(mine), ("--controllers", 1, "--at", sum(stamp.answer.interval) // 2)
    text("export", archive, stamp.id, "--out", folder / "record")
    for given in ((stamp.id, "--archive", archive), (folder / "record", "--roster", mine.roster)):
        assert text("shots", *given, *aim, "--within-us", 100_000).startswith("PROVEN")
        done = meshtime_run("shots", *given, *aim, "--within-us", 40_000)
        require(done.stdout.startswith("NOT PROVEN"), f"half a span proves the shot: {done.stdout}")
