"""A harmless roster update is installed underground, and takes some seconds to spread to the gateway. A sensor that has
it raises an alarm meanwhile. Nothing is faulty, so the alarm must be delivered soon after the gateway has the update.

With CONTROL=1 the update is installed on the gateway.
"""

import time
from pathlib import Path

import meshtime
from rig import require, status, text, until
from rig.sites import CONTROL, Site

DEVICES = 40
SENSOR = DEVICES - 2


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, gateways=[0])
    mine.settle()
    sensor = mine.client(SENSOR)
    assert sensor.wait_delivered(mine.stamp(SENSOR, "before")[0].id, 120)
    text("roster", "rename", "--mine", mine.authority, "post-5", "pump-5")
    mine.install(0 if CONTROL else DEVICES - 1)
    until(lambda: status(mine.devices[SENSOR])["roster_version"] == 2, "the update")
    alarm = sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    assert alarm.urgent
    began = time.monotonic()
    until(lambda: time.sleep(0.3) or status(mine.devices[0])["roster_version"] == 2, "the gateway's update")
    print(f"the gateway had the update after {time.monotonic() - began:.0f} s")
    sensor.wait_delivered(alarm.id, 240)
    took = time.monotonic() - began
    print(f"the alarm took {took:.1f} s")
    require(took < 15, f"an alarm in a sound mine took {took:.0f} s to reach the gateway")
