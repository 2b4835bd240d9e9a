"""Three gateways work alone, as they do with no settings. A sensor raises an alarm, the archive's disk at its nearest
gateway fills, and it raises another. Both sound gateways must get that, and it must be delivered.

With HOW=cable they have a cable, and the portal's is cut before the second. With CONTROL=1 there is no first alarm.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import Mine, fill, must, require, until, within
from rig.fleet import CONTROL, at, cut_off, kinds, raise_alarm, say, shows

HAS_CABLE = os.environ.get("HOW") == "cable"
PORTAL, MIDDLE, DEEP, SENSOR = 0, 3, 6, 7


def frames(mine: Mine) -> int:
    lines = at(mine, SENSOR, "metrics").stdout.splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith('meshtime_sent_frames_total{kind="record"}'))


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[PORTAL, MIDDLE, DEEP])
    for number in [] if HAS_CABLE else mine.archives:
        mine.settings[number]["gateway"] = {"archive": str(mine.archives[number])}
    disk = mine.archives[DEEP].parent
    must("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk)
    mine.settle()
    time.sleep(20)
    if not CONTROL:
        raise_alarm(mine, SENSOR, "fan stopped")
    fill(disk)
    until(lambda: mine.stamp(DEEP, os.urandom(8).hex()) and "archive_failing" in kinds(mine, DEEP), "a failed archive")
    if HAS_CABLE:
        cut_off([PORTAL])
    time.sleep(20)
    before = frames(mine)
    time.sleep(20)
    idle = frames(mine) - before
    alarm = mine.client(SENSOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True)).id
    say("raised")
    lacking = [each for each in (MIDDLE, PORTAL) if not within(90, lambda: shows(mine, each, alarm))]
    say("lacking", lacking)
    delivered = mine.client(SENSOR).wait_delivered(alarm, timeout_s=40)
    require(delivered and not lacking and idle < 100,
            f"lacking at {lacking}; delivered: {delivered}; the idle sensor sent {idle} frames in 20 s")
