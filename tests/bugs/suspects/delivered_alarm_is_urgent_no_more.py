"""A tunnel has a gateway at each end, with default settings. The deep one takes a gas alarm, and is destroyed with its
archive a second later. To the sensor, that is a gateway that vouches and discards.

Right: the alarm reaches the portal's gateway within 30 s. With CONTROL=1 the deep one is destroyed a second before it.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import require, within
from rig.hosts import CONTROL, Site

SIZE, SENSOR = 16, 12
WAIT_S = int(os.environ.get("WAIT_S", 200))


def case(folder: Path) -> None:
    mine = Site(folder, SIZE, gateways=[0, SIZE - 1])
    for number, archive in mine.archives.items():
        mine.settings[number]["gateway"] = {"archive": str(archive)}
    mine.survey()
    mine.settle()
    time.sleep(30)
    sensor = mine.client(SENSOR)
    if CONTROL:
        mine.stop(SIZE - 1)
        time.sleep(1)
    alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    began = time.monotonic()
    assert sensor.wait_delivered(alarm.id)
    if not CONTROL:
        time.sleep(1)
        mine.stop(SIZE - 1)
    shown = within(WAIT_S, lambda: mine.view(0)["alarms"])
    took = time.monotonic() - began
    require(took <= 30, f"`wait_delivered` was true at once, but the one gateway that works "
                        f"{'showed it only' if shown else 'had not shown it'} after {took:.0f} s")
