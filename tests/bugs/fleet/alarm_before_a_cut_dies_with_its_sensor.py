"""One accident cuts the portal's cable and raises two alarms. Before the cut is known, one sensor restarts and the
other dies. The radio is sound, so both alarms must reach the portal. With CONTROL=1 the sensors run on.
"""

import signal
import time
from pathlib import Path

import meshtime
from rig import Mine, eventually, until
from rig.fleet import CONTROL, cut_off, kinds, say, shows

RESTARTS, DIES = 12, 16


def case(folder: Path) -> None:
    mine = Mine(folder, 18, gateways=[0, 7, 9])
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    time.sleep(30)  # Every device hears both near gateways.
    cut_off([0])
    event = meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True)
    alarms = {sensor: mine.client(sensor).stamp(event).id for sensor in (RESTARTS, DIES)}
    for sensor, alarm in alarms.items():
        until(lambda: shows(mine, 7, alarm), "the near gateways to have it")
        mine.stamp(sensor, "reading")  # This tells its holders what is clear.
    if not CONTROL:
        mine.stop(DIES)
        mine.stop(RESTARTS, how=signal.SIGTERM)
        mine.start(RESTARTS)
    for sensor, alarm in alarms.items():
        eventually(180, lambda: shows(mine, 0, alarm), f"the portal never shows the alarm of post-{sensor}")
        say("shown")
