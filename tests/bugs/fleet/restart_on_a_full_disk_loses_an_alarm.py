"""The lone gateway keeps its archive in its own folder, as by default, and that disk is full. It shows an alarm, and is
then restarted. No archive has the alarm, so its sensor still presses it on.

"A gateway whose archive has failed still shows alarms", and keeps them for a day. With CONTROL=1 there is no restart.
"""

import os
import signal
import time
from pathlib import Path

import meshtime
from rig import Mine, eventually, fill, until
from rig.fleet import CONTROL, kinds, say, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 5, gateways=[0], disks_mb={0: 96})
    del mine.settings[0]["gateway"]
    mine.settle()
    fill(mine.devices[0])
    until(lambda: mine.stamp(4, os.urandom(8).hex()) and "archive_failing" in kinds(mine, 0), "a failed archive")
    time.sleep(20)
    fill(mine.devices[0])
    alarm = mine.client(4).stamp(meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True)).id
    until(lambda: shows(mine, 0, alarm), "an alarm beside the failed archive")
    time.sleep(10)
    if not CONTROL:
        mine.stop(0, how=signal.SIGTERM)
        mine.start(0)
    say("restarted")
    eventually(120, lambda: shows(mine, 0, alarm), "two minutes after its restart, the gateway does not show the alarm")
    say("shown")
