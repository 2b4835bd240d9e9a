"""A sensor raises 18 alarms. The gateway's archive is then replaced, and the sensor raises a new alarm.

The devices send the old ones again, to fill the archive. The view "holds the last 16 alarms of each device", so the new
one must stay in it. With CONTROL=1 there are 12 old alarms.
"""

import shutil
import signal
import time
from pathlib import Path

from rig import Mine, archived, require, until
from rig.fleet import CONTROL, raise_alarm, say, shows, view


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0])
    mine.settle()
    old = [f"dust {count}" for count in range(12 if CONTROL else 18)]
    for count, label in enumerate(old):
        time.sleep(10.2 if count > 6 else 0)
        raise_alarm(mine, 3, label)
    time.sleep(15)
    mine.stop(0, how=signal.SIGTERM)
    shutil.rmtree(mine.archives[0])
    mine.start(0)
    alarm = raise_alarm(mine, 3, "methane")
    until(lambda: time.sleep(1) or set(old) <= set(archived(mine.archives[0])), "the archive to be filled")
    say([(each["label"], each["age_s"]) for each in view(mine, 0)["alarms"]])
    require(shows(mine, 0, alarm), "the sensor's newest alarm has left the view, and 16 old ones are shown as new")
