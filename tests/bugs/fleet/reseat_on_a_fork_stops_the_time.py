"""Two copies of the authority's folder each change one place.
All devices stay synchronized, and `status` warns of the fork.

`roster reseat` is then run, on a device that knows of both branches. With two histories "time and stamps go on", so it
must refuse, or leave the mine its time. With CONTROL=1 there is no fork.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, require, status, until
from rig.fleet import CONTROL, at, change, say


def case(folder: Path) -> None:
    mine = Mine(folder, 10, reach=4, gateways=[0], voters=[0, 1, 2, 3, 6, 7, 8, 9])
    mine.settle()
    copy = mine.authority if CONTROL else Path(shutil.copytree(mine.authority, folder / "copy"))
    mine.cut(range(5), range(5, 10))
    change(mine, 0, "place", "post-1", "pump bay")
    change(mine, 9, "place", "post-8", "fan bay", authority=copy)
    time.sleep(3)
    mine.heal()
    time.sleep(30)
    until(lambda: CONTROL or "another branch" in str(status(mine.devices[4])["warnings"]), "a warning")
    mine.settle()
    done = at(mine, 4, "roster", "reseat", "--mine", mine.authority, "--timeout-s", 60)
    say(done.returncode, done.stdout, done.stderr)
    time.sleep(90)
    states = [status(device)["status"] for device in mine.devices]
    require("synchronized" in states, f"after the reseat, the devices are in: {set(states)}")
