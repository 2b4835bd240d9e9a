"""A sensor's disk hangs while its alarm waits for a gateway, and its daemon runs on. The holders must send the alarm.

The gateway is out for 45 s. The alarm is issued with three copies, and then a sync of the sensor's disk never returns.
With CONTROL=1 the whole sensor dies.
"""

import time
from pathlib import Path

import meshtime
from _slow import SlowMine
from rig import archived, require, until, within
from rig.sites import CONTROL

WAIT_S = 200
SENSOR = 6


def case(folder: Path) -> None:
    mine = SlowMine(folder, 10, gateways=[0])

    def is_archived(label: str) -> bool:
        time.sleep(2)
        return label in archived(mine.archives[0])

    mine.settle()
    mine.stamp(SENSOR, "before")
    until(lambda: is_archived("before"), "a working gateway")
    mine.stop(0)
    alarm = mine.client(SENSOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    assert alarm.copies == 3 and alarm.urgent
    time.sleep(5)
    mine.stop(SENSOR) if CONTROL else mine.set_sync_ms(SENSOR, 900_000)
    time.sleep(40)
    mine.start(0)
    require(within(WAIT_S, lambda: is_archived("gas")),
            f"{WAIT_S} s after the gateway came back the alarm is in no archive, though two sound devices hold it")
