"""The lone gateway's archive disk is full, and its radio is cut for a short while. Meanwhile a sensor raises an alarm,
restarts, and raises another. With HOW=dies it is destroyed instead, and its neighbours raise alarms of their own.

"A gateway whose archive has failed still shows alarms." With CONTROL=1 only the first alarm is raised.
"""

import os
import signal
import time
from pathlib import Path

import meshtime
from rig import Mine, fill, must, require, until, within
from rig.fleet import CONTROL, kinds, say, shows, view

DIES = os.environ.get("HOW") == "dies"
SENSOR = 4


def case(folder: Path) -> None:
    mine = Mine(folder, 5, gateways=[0])
    disk = mine.archives[0].parent
    must("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk)
    mine.settle()
    fill(disk)
    until(lambda: mine.stamp(1, os.urandom(8).hex()) and "archive_failing" in kinds(mine, 0), "a failed archive")
    time.sleep(20)

    def alarm(number: int, label: str) -> meshtime.Stamp:
        return mine.client(number).stamp(meshtime.Event.of(label.encode(), label=label, carry=True, urgent=True))

    mine.cut([0], [1, 2, 3])
    first = alarm(SENSOR, "methane")
    assert first.copies == 3
    mine.stop(SENSOR, how=signal.SIGKILL if DIES else signal.SIGTERM)
    if not DIES:
        mine.start(SENSOR)
    for number in [] if CONTROL else [1, 2, 3] if DIES else [SENSOR]:
        alarm(number, "fan stopped")
    time.sleep(5)
    mine.heal()
    say("healed")
    is_shown = within(120, lambda: shows(mine, 0, first.id))
    labels = [each["label"] for each in view(mine, 0)["alarms"]]
    say(labels)
    require(is_shown, f"two minutes later, the gateway shows only {labels}")
