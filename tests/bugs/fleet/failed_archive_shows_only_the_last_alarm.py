"""The lone gateway's archive disk is full. While its daemon is stopped for half a minute, a sensor raises two alarms.

"A gateway whose archive has failed still shows alarms." With HOW=cut the radio is cut instead, which holds. With
CONTROL=1 neither happens.
"""

import os
import signal
import time
from pathlib import Path

import meshtime
from rig import Mine, fill, must, require, until, within
from rig.fleet import CONTROL, kinds, say, view

CUTS = os.environ.get("HOW") == "cut"


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0])
    disk = mine.archives[0].parent
    must("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk)
    mine.settle()
    fill(disk)
    until(lambda: mine.stamp(3, os.urandom(8).hex()) and "archive_failing" in kinds(mine, 0), "a failed archive")
    time.sleep(45)

    def alarm(label: str) -> None:
        mine.client(8).stamp(meshtime.Event.of(label.encode(), label=label, carry=True, urgent=True))

    def shown() -> set[str]:
        time.sleep(1)
        return {each["label"] for each in view(mine, 0)["alarms"]}

    alarm("test")
    until(lambda: "test" in shown(), "an alarm beside the failed archive")
    if not CONTROL:
        mine.cut([0], [1, 2, 3]) if CUTS else mine.stop(0, how=signal.SIGTERM)
    time.sleep(5)
    alarm("methane")
    time.sleep(5)
    alarm("fan stopped")
    time.sleep(20)
    if not CONTROL:
        mine.heal() if CUTS else mine.start(0)
    within(180, lambda: len(shown()) == 3)
    say(shown())
    require(len(shown()) == 3, f"three minutes later, the gateway shows only {sorted(shown())}")
