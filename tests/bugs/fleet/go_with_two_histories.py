"""Two copies of the authority's folder each sign an update, and each is installed at its own end of a tunnel.

The far one moves a dead controller into level-3. The two gateways have their default settings, so each works alone.
roster.md says that `mine` then "says `forked_roster` and gives no GO". With CONTROL=1, one folder signs both.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, require, until
from rig.fleet import CONTROL, WIDE, at, change, goes, kinds, say, spread


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9])
    for gateway in (0, 9):
        mine.settings[gateway]["gateway"] = {"archive": str(mine.archives[gateway])}
    for number in range(10):
        change(mine, 0, "move", f"post-{number}", "level-3" if number < 4 else "level-4")
    mine.settle()
    spread(mine)
    until(lambda: goes(mine, 0, "--place", "level-3"), "a GO")
    time.sleep(50)  # Until each device reports to its own gateway.
    mine.stop(8)

    near, far = range(7), (7, 9)
    copy = mine.authority if CONTROL else Path(shutil.copytree(mine.authority, folder / "copy"))
    mine.cut(near, far)
    change(mine, 0, "place", "post-1", "pump bay")
    change(mine, 9, "move", "post-8", "level-3", authority=copy)
    time.sleep(5)
    mine.heal()
    if CONTROL:
        spread(mine)
    else:
        until(lambda: "forked_roster" in kinds(mine, 0), "the gateway to hear of the fork")

    given = 0
    for _ in range(12):
        found, done = kinds(mine, 0), at(mine, 0, "mine", "--place", "level-3", *WIDE)
        say(sorted(found), done.returncode, done.stdout.splitlines()[0])
        given += done.returncode == 0
        time.sleep(9)
    require(not given, f"{given} of 12 questions in two minutes got a GO, while `mine` said forked_roster")
