"""A disk fills, a stamp fails, and nobody frees anything. The alarm stands for as long as stamps would fail."""

import os
from pathlib import Path

import meshtime
from rig import Mine, ask, fill, require, until, within


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, disks_mb={2: 8})
    mine.settle()
    fill(mine.devices[2])
    client = mine.client(2)

    def stamp_fails() -> bool:
        return isinstance(client.stamp_all([meshtime.Event.of(os.urandom(8))])[0], meshtime.Error)

    def alarm() -> bool:
        return bool(ask("--device", mine.devices[2], "metrics")["meshtime_disk_failing"])

    until(stamp_fails, "a stamp to fail")
    until(alarm, "the alarm")
    require(not (within(90, lambda: not alarm()) and stamp_fails()), "the alarm cleared, and the next stamp failed")
