"""Away from the mine, a clock that is a day fast signs an era, and some other changes. `roster install` refuses that.

The operator does as it says: sets the clock, signs another era, and installs. The mine must not leap by a day.
The device that was given the roster loses power for a minute, just after. With CONTROL=1 the first era has the right
date too.
"""

import time
from pathlib import Path

from rig import Mine, ask, require, status, text, until, within
from rig.fleet import CONTROL, at, say

DAY_S = 86_400
SIZE = 7
CHANGES = 10


def lead_s(mine: Mine) -> float:
    times = [mine.client(each).now().time_ns for each in mine.running]
    return max((each / 1e9 - 37 - time.time() for each in times if each), default=0)


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, reach=3, gateways=[0])
    mine.settle()
    away = ("--device", folder / "office", "roster")
    alive = [f"--alive=post-{number}" for number in range(SIZE)]
    text(*away, "new-era", "--mine", mine.authority, *alive,
         "--date", f"@{int(time.time()) + (0 if CONTROL else DAY_S)}")
    for number in range(CHANGES):
        text(*away, "place", f"post-{number % SIZE}", f"{number} m in", "--mine", mine.authority)
    if not CONTROL:
        refused = at(mine, 0, "roster", "install", mine.roster)
        assert refused.returncode == 2 and "sign another era" in refused.stderr, refused
    text(*away, "new-era", "--mine", mine.authority, *alive)
    mine.install(0)
    until(lambda: status(mine.devices[1])["roster_version"] > 1, "the first update")
    mine.stop(0)
    time.sleep(60)
    mine.start(0)
    version = ask("roster", "show", mine.roster)["version"]
    assert within(200, lambda: status(mine.devices[SIZE - 1]).get("roster_version") == version)
    say("the roster has spread")
    assert within(200, lambda: all(mine.client(each).now().era == 2 for each in mine.running) and mine.synchronized()
                  or lead_s(mine) > 3600)
    within(90, lambda: all(mine.client(each).now().era == 2 for each in mine.running) and mine.synchronized())
    now = mine.client(0).now()
    require(lead_s(mine) < 3600, f"the mine is {lead_s(mine):.0f} s ahead, {now.status.name}, in era {now.era}")
