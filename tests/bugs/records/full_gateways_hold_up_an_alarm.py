"""The two nearest gateways' archive disks are full, and a third works. They have no cable between them, which is the
default. An alarm must reach the third within 30 s. With CONTROL=1 those two gateways die instead.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import archived, fill, must, require, until
from rig.sites import CONTROL, Site

SENSOR = 3


def case(folder: Path) -> None:
    mine = Site(folder, 16, gateways=[0, 1, 15])
    for number, archive in mine.archives.items():
        mine.settings[number]["gateway"] = {"archive": str(archive)}
        must("mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", archive.parent)
    mine.settle()
    sensor = mine.client(SENSOR)
    for number in (0, 1):  # Each has some of the sensor's records already.
        with mine.paused(1 - number):
            sensor.stamp(meshtime.Event.of(b"", label=f"test {number}", urgent=True))
            until(lambda: time.sleep(1) or archived(mine.archives[number]), "a first record")
        time.sleep(5)
    time.sleep(30)
    for number in (0, 1):
        mine.stop(number) if CONTROL else fill(mine.archives[number].parent)
    alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    began = time.monotonic()
    delivered = sensor.wait_delivered(alarm.id, int(os.environ.get("WAIT_S", 120)))
    took = time.monotonic() - began
    require(delivered and took <= 30, f"the alarm {'took' if delivered else 'was not delivered in'} {took:.0f} s, "
                                      "though a gateway works")
