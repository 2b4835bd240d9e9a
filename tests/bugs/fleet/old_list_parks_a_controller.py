"""A spare is listed as parked, with no zone. It is put to work on level 3, and the list is edited and loaded. Last
month's copy is then loaded again, and the controller dies.

"A list that takes a device back to zones that it once had, as an old copy would" is refused, because "a wrong zone
leaves a device out of a GO". So that list is refused, or level 3 gets no GO. With CONTROL=1 it is not loaded.
"""

import time
from pathlib import Path

from rig import Mine, require, until
from rig.fleet import CONTROL, at, goes, keys, say, view

SPARE = 5


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[0], voters=range(5))
    listed = keys(mine)

    def load(its_cells: str) -> bool:
        cells = "surface,no", "level-2,no", "level-2,no", "level-3,no", "level-3,no", its_cells, "level-3,no"
        (folder / "list.csv").write_text("key,zones,parked\n" + "".join(map("{},{}\n".format, listed, cells)))
        done = at(mine, 0, "roster", "enrol", "--mine", mine.authority, "--csv", folder / "list.csv")
        say(done.returncode, done.stdout, done.stderr)
        return done.returncode == 0

    assert load(",yes") and load("level-3,no")
    if not CONTROL and not load(",yes"):
        return
    mine.install(*range(7))
    mine.settle()
    until(lambda: goes(mine, 0, "--place", "level-3"), "a GO")
    mine.stop(SPARE)
    time.sleep(110)
    say(view(mine, 0)["verdict"], said := view(mine, 0, "--place", "level-3"))
    require(not said["go"], "after an old list, level-3 gets a GO with a controller that has been dead for 110 s")
