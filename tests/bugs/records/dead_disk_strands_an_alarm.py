"""A sensor's disk dies while its alarm waits for a gateway, and its daemon runs on. The holders must send the alarm.

The gateway is out for some seconds. The alarm is issued with three copies, and then every read and write of the
sensor's disk fails with EIO. The gateway comes back. With CONTROL=1 the whole sensor dies, not only its disk.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import archived, require, until, within
from rig.sites import CONTROL, Site

WAIT_S = int(os.environ.get("WAIT_S", 220))
SENSOR = 6


def case(folder: Path) -> None:
    mine = Site(folder, 10, gateways=[0], mortal=[SENSOR])
    mine.settle()
    mine.stamp(SENSOR, "before")
    until(lambda: time.sleep(1) or "before" in archived(mine.archives[0]), "a working gateway")
    mine.stop(0)
    alarm = mine.client(SENSOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    assert alarm.copies == 3 and alarm.urgent
    time.sleep(5)
    mine.stop(SENSOR) if CONTROL else mine.kill_disk(SENSOR)
    time.sleep(10)
    mine.start(0)
    began = time.monotonic()
    arrived = within(WAIT_S, lambda: time.sleep(3) or "gas" in archived(mine.archives[0]))
    print(f"waited {time.monotonic() - began:.0f} s")
    require(arrived, f"{WAIT_S} s after the gateway came back the alarm is in no archive, though the sound devices "
                     f"{mine.holders(alarm)} hold it")
