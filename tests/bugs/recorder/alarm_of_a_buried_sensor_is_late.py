"""A sensor raises an alarm as its near gateway is lost, and loses power once the stamp is issued with three copies.

Both holders run on, and have a way to another gateway. Right: the alarm reaches that within 30 s.
With CONTROL=1 the sensor keeps its power.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, require, within

from rig.asking import said

NEAR, SENSOR, FAR = 0, 5, 19


def case(folder: Path) -> None:
    mine = Mine(folder, 20, gateways=[NEAR, FAR])
    mine.settle()
    sensor = mine.client(SENSOR)
    assert sensor.wait_delivered(mine.stamp(SENSOR, "an ordinary reading")[0].id, 60)
    time.sleep(30)
    mine.stop(NEAR)
    time.sleep(1)
    alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True))
    raised = time.monotonic()
    if not os.environ.get("CONTROL"):
        mine.stop(SENSOR)
    assert alarm.urgent and alarm.copies == 3
    came = within(200, lambda: time.sleep(0.5) or said(mine, FAR, "mine")["alarms"])
    took = time.monotonic() - raised
    print(f"it took {took:.0f} s")
    require(came and took <= 30, f"the alarm {'took' if came else 'had not come after'} {took:.0f} s")
