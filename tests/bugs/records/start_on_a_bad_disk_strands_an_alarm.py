"""A sensor's alarm has three copies, and waits for a gateway that is out. The sensor then starts on an empty store that
has no room to take its log back. With DISK=hung it keeps its store, and restarts while the disk's syncs hang.

"If it falls silent or its disk dies or hangs, they send the rest on." So the holders must send the alarm once the
gateway is back. With CONTROL=1 the sensor stays off.
"""

import os
import time
from pathlib import Path

import meshtime
from _slow import SlowMine
from rig import archived, fill, require, status, until, within
from rig.sites import CONTROL

SENSOR = 5
WAIT_S = int(os.environ.get("WAIT_S", 200))


def case(folder: Path) -> None:
    mine = SlowMine(folder, 8, gateways=[0], disks_mb={SENSOR: 32})

    def is_archived(label: str) -> bool:
        time.sleep(2)
        return label in archived(mine.archives[0])

    mine.settle()
    until(lambda: mine.stamp(SENSOR, "before")[0].copies == 3, "two holders")
    until(lambda: is_archived("before"), "a working gateway")
    mine.stop(0)
    alarm = mine.client(SENSOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    assert alarm.copies == 3 and alarm.urgent
    mine.stop(SENSOR)
    if os.environ.get("DISK") == "hung":
        mine.set_sync_ms(SENSOR, 3_600_000)
    else:
        mine.wipe(SENSOR)
        fill(mine.devices[SENSOR])
    if not CONTROL:
        mine.launch(SENSOR)
    time.sleep(30)
    mine.start(0)
    arrived = within(WAIT_S, lambda: is_archived("gas"))
    exposed = sum(status(mine.devices[number])["records"]["exposed"] for number in mine.running if number != SENSOR)
    require(arrived, f"{WAIT_S} s after the gateway came back the alarm is in no archive, though two sound devices "
                     f"hold it. They report {exposed} as exposed")
