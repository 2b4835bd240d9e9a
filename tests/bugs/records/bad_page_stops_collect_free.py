"""One page goes bad on a device whose disk has filled, in a mine with one gateway. The store can be salvaged only once
there is room, and `collect --free` is the only way to make any. So it must take and free the sound records, and the
device must then stamp again. With CONTROL=1 no page goes bad.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import BUILD, confirmed, require, run, status, until
from rig.sites import CONTROL, Site

SENSOR = 3


def case(folder: Path) -> None:
    mine = Site(folder, 5, gateways=[0], disks_mb={SENSOR: 8})
    mine.settle()
    sensor, disk = mine.client(SENSOR), mine.devices[SENSOR]
    readings: list[bytes] = []

    def stamp() -> object:
        readings.append(os.urandom(200))
        return sensor.stamp_all([meshtime.Event.of(readings[-1], carry=True)] * 8)[0]

    while isinstance(stamp(), meshtime.Stamp):
        pass
    until(lambda: time.sleep(1) or status(disk)["backlog"] <= 2, "the archive")
    mine.stop(SENSOR)
    with (disk / "store.db").open("r+b") as file:
        file.seek(file.read().index(readings[len(readings) * 3 // 4]) // 4096 * 4096)
        file.write(b"" if CONTROL else bytes(4096))
    mine.start(SENSOR)
    for _ in range(3):
        time.sleep(20)
        freed = run(BUILD / "bin/meshtime", "collect", confirmed(folder / "laptop"), disk, "--key", mine.collector,
                    "--free")
    time.sleep(5)
    outcomes = [stamp() for _ in range(20)]
    require(isinstance(outcomes[-1], meshtime.Stamp),
            f"`collect --free` exits {freed.returncode} ({freed.stderr.strip()[-110:]}), "
            f"{mine.records(SENSOR)['own_bytes']} "
            f"bytes stay, and a stamp gets {outcomes[-1]!r:.80}")
