"""One copy of the authority's folder sends a controller to the store: no zone, and parked.
The other puts it in level-3.

A merge keeps of a device's zones "what is safe in both", so when it dies, level-3 must get no GO.
With CONTROL=1 the first copy only parks it.
"""

import shutil
from pathlib import Path

from rig import Mine, require, text, until
from rig.fleet import CONTROL, WIDE, at, change, goes, say, spread


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0], voters=range(5))
    for number in range(6):
        change(mine, 0, "move", f"post-{number}", "level-3" if number in (1, 2) else "level-1")
    mine.settle()
    copy = Path(shutil.copytree(mine.authority, folder / "copy"))
    text("roster", "park", "post-5", "--mine", copy)
    if not CONTROL:
        text("roster", "move", "post-5", "", "--mine", copy)
    change(mine, 0, "move", "post-5", "level-3")
    say(change(mine, 0, "merge", copy / "roster"))
    spread(mine)
    until(lambda: goes(mine, 0, "post-1", "post-2"), "the new era")
    mine.stop(5)
    done = at(mine, 0, "mine", "--place", "level-3", *WIDE)
    say(done.stdout)
    require(done.returncode == 1, "after the merge, level-3 gets a GO with its controller dead")
