"""Two gateways work alone, as they do with no settings. The archive's disk at the portal is full.

"A gateway whose archive has failed still shows alarms." With CONTROL=1 the disk has room.
"""

import os
import time
from pathlib import Path

from rig import Mine, eventually, fill, must, until
from rig.fleet import CONTROL, kinds, raise_alarm, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9])
    for number in mine.archives:
        mine.settings[number]["gateway"] = {"archive": str(mine.archives[number])}
    disk = mine.archives[0].parent
    must("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk)
    mine.settle()
    if not CONTROL:
        fill(disk)
        until(lambda: mine.stamp(1, os.urandom(8).hex()) and "archive_failing" in kinds(mine, 0), "a failed archive")
    time.sleep(45)
    alarm = raise_alarm(mine, 2, "methane")
    eventually(120, lambda: shows(mine, 0, alarm), "the portal does not show its own neighbour's alarm")
