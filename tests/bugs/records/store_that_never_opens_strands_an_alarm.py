"""A sensor restarts while its alarm waits for a gateway, and then cannot read its store. Its daemon runs on. The
holders must send the alarm.

With CONTROL=1 the sensor stays off.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, archived, must, require, until, within
from rig.sites import CONTROL

WAIT_S = 200
SENSOR = 6


def case(folder: Path) -> None:
    must("cc", "-shared", "-fPIC", "-o", folder / "store.so", Path(__file__).with_name("_unreadable_store.c"))
    mine = Mine(folder, 10, gateways=[0])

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
    mine.stop(SENSOR)
    if not CONTROL:
        mine.launch(SENSOR, "env", f"LD_PRELOAD={folder / 'store.so'}")
    time.sleep(20)
    mine.start(0)
    require(within(WAIT_S, lambda: is_archived("gas")),
            f"{WAIT_S} s after the gateway came back the alarm is in no archive, though two sound devices hold it")
