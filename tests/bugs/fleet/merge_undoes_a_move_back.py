"""The spreadsheet moves a controller from level-3 to level-2, and `roster move` later brings it back.

The authority's folder is then restored from a backup, the list is loaded, and `roster merge` is run as `install`
advises.
The branches differ in its zones, so the merge must keep "what is safe in both", and when it dies, level-3 must get
no GO.
With CONTROL=1 it was brought to level-3/east.
"""

from pathlib import Path

from rig import Mine, require, until
from rig.fleet import CONTROL, WIDE, at, change, goes, keys, say
from rig.restored_authority import back_up, restore


def case(folder: Path) -> None:
    mine, sheet = Mine(folder, 6, reach=5, gateways=[0]), folder / "devices.csv"
    mine.settle()

    def load(zone: str) -> None:
        zones = ["surface", "level-3", "level-3", "level-2", "level-1", zone]
        sheet.write_text("key,zones\n" + "".join(f"{key},{each}\n" for key, each in zip(keys(mine), zones)))
        change(mine, 0, "admit", "--csv", sheet)

    load("level-3")
    back_up(mine)
    load("level-2")
    change(mine, 0, "move", "post-5", "level-3/east" if CONTROL else "level-3")
    restore(mine, sheet)
    until(lambda: goes(mine, 0, "--place", "level-3"), "a GO")
    mine.stop(5)
    done = at(mine, 0, "mine", "--place", "level-3", *WIDE)
    say(done.stdout)
    require(done.returncode == 1, "the merge undid the move, and level-3 gets a GO with its controller dead")
