"""One page goes bad in a store that takes under a third of its disk, so there is room to salvage it. Two archives have
every record. The device must go on stamping, and erase if it needs room. At worst `collect --free` must cure it.

With CONTROL=1 no page goes bad.
"""

import os
import shutil
import time
from pathlib import Path

import meshtime
from rig import BUILD, confirmed, require, run, status, until, within
from rig.sites import CONTROL, Site

SENSOR = 3


def case(folder: Path) -> None:
    mine = Site(folder, 6, gateways=[0, 1], disks_mb={SENSOR: 24})
    mine.settle()
    sensor, disk = mine.client(SENSOR), mine.devices[SENSOR]
    store = disk / "store.db"
    while shutil.disk_usage(disk).free > store.stat().st_size + (1 << 20):
        sensor.stamp_all([meshtime.Event.of(os.urandom(256), carry=True) for _ in range(25)])
    until(lambda: time.sleep(1) or status(disk)["backlog"] == 0, "the archives")
    mine.stop(SENSOR)
    with store.open("r+b") as file:
        file.seek(store.stat().st_size // 8192 * 4096)
        file.write(b"" if CONTROL else bytes(4096))
    mine.start(SENSOR)
    until(lambda: CONTROL or (disk / "damaged-1").exists(), "the salvage")

    def alarm() -> object:
        time.sleep(5)
        return sensor.stamp_all([meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True)])[0]

    if within(120, lambda: isinstance(alarm(), meshtime.Stamp)):
        return
    freed = run(BUILD / "bin/meshtime", "collect", confirmed(folder / "laptop"), disk, "--key", mine.collector,
                "--free")
    print(freed.stdout, freed.stderr)
    mine.stop(SENSOR)
    mine.start(SENSOR)
    time.sleep(20)
    require(False,
            f"for 120 s after the salvage every stamp failed. `collect --free` exits {freed.returncode}, and after "
            f"a restart two alarms get {alarm()!r:.60} and {alarm()!r:.150}")
