"""A sensor with a disk of 40 MiB stamps in a sound mine with two gateways, which archive everything at once. It must
erase in time: no stamp may fail, and it must keep room (the manual says 16 MiB) to go on when the gateways are cut off.

With CONTROL=1 its disk has 80 MiB, which these stamps do not fill.
"""

import collections
import os
import shutil
import time
from pathlib import Path

import meshtime
from rig import require, status
from rig.sites import CONTROL, Site

SENSOR = 3
BATCHES = 4500  # Of about 9 kB.


def case(folder: Path) -> None:
    mine = Site(folder, 6, gateways=[0, 1], disks_mb={SENSOR: 80 if CONTROL else 40})
    mine.settle()
    sensor, disk = mine.client(SENSOR), mine.devices[SENSOR]

    def batch() -> list[str]:
        events = [meshtime.Event.of(os.urandom(256), carry=True) for _ in range(25)]
        return [type(outcome).__name__ for outcome in sensor.stamp_all(events)]

    calm: collections.Counter[str] = collections.Counter()
    for number in range(BATCHES):
        calm.update(outcomes := batch())
        time.sleep(0.005 if set(outcomes) == {"Stamp"} else 0.2)
        while (number % 300 == 299 or number == BATCHES - 1) and status(disk)["backlog"]:
            time.sleep(0.5)
    free = shutil.disk_usage(disk).free
    mine.cut([0, 1], range(2, 6))
    issued = next((number for number in range(600) if set(batch()) != {"Stamp"}), None)
    time.sleep(30)
    alarm, = sensor.stamp_all([meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True)])
    require(set(calm) == {"Stamp"} and isinstance(alarm, meshtime.Stamp),
            f"in calm the outcomes were {dict(calm)}. With all of them in two archives, {free >> 10} KiB were free. "
            f"Behind a cut it failed after {issued} more entries, and 30 s later an alarm got: {alarm!r:.200}")
