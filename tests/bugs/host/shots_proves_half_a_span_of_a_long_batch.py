"""Both ends of a span of 50 ms are stamped in one batch, after 63 other events. Naming the first proves no shot.

With CONTROL=1 there are 62 others, so that one entry holds both ends.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, require
from rig.inquiry import CONTROL, collected, meshtime_run


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    device = mine.client(1)
    first = device.capture()
    time.sleep(0.1)
    ends = first, meshtime.Moment(first.counter_ns + 50_000_000, first.boot)
    others = [meshtime.Event.of(b"detonator %d" % each, at=first) for each in range(62 if CONTROL else 63)]
    *_, stamp, last = device.stamp_all(others + [meshtime.Event.of(b"shot 17", at=end, label="shot") for end in ends])
    assert stamp.answer.interval
    time.sleep(5)
    again = device.stamp(meshtime.Event.of(b"shot 17", label="shot"))
    assert again.answer.interval
    aim = "--archive", collected(mine), "--controllers", 1, "--at", sum(stamp.answer.interval) // 2
    assert meshtime_run("shots", stamp.id, last.id, *aim, "--within-us", 40_000).stdout.startswith("NOT PROVEN")
    done = meshtime_run("shots", stamp.id, *aim, "--within-us", 40_000)
    require(done.stdout.startswith("NOT PROVEN"), f"{stamp.id} without {last.id} proves the shot: {done.stdout}")
    done = meshtime_run("shots", last.id, *aim[:-1], aim[-1] + 50_000_000, "--within-us", 40_000)
    require(done.stdout.startswith("NOT PROVEN"), f"{last.id} without {stamp.id} proves the shot: {done.stdout}")
    (folder / "record").write_bytes(stamp.record)
    done = meshtime_run("shots", folder / "record", "--roster", mine.roster, *aim[2:], "--within-us", 40_000)
    require(done.stdout.startswith("NOT PROVEN"), f"its record alone proves the shot: {done.stdout}")
    for one in (stamp, again):
        assert one.answer.interval
        done = meshtime_run("shots", one.id, *aim[:-1], sum(one.answer.interval) // 2, "--within-us", 100_000)
        require(done.stdout.startswith("PROVEN"), f"two shots with one file are taken for one: {done.stdout}")
