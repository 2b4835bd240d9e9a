"""The authority's folder is restored from a backup, and brought up to date with `roster merge`, as the commands advise.

Since the backup, the spreadsheet had put a controller in level-2, and `roster move` had then put it in level-3. The
spreadsheet is loaded again, unedited. "A cell that you have not edited does not undo a command such as `move`", so when
the controller dies, level-3 must get no GO. With CONTROL=1 the folder is not restored.
"""

import shutil
from pathlib import Path

from rig import Mine, require, until
from rig.fleet import CONTROL, WIDE, at, change, goes, keys, say, spread


def case(folder: Path) -> None:
    mine, sheet = Mine(folder, 6, reach=5, gateways=[0]), folder / "devices.csv"
    mine.settle()

    def load(zone: str) -> str:
        zones = ["surface", "level-3", "level-3", "level-2", "level-1", zone]
        sheet.write_text("key,zones\n" + "".join(f"{key},{each}\n" for key, each in zip(keys(mine), zones)))
        return change(mine, 0, "admit", "--csv", sheet)

    load("level-1")
    shutil.copytree(mine.authority, folder / "backup")
    load("level-2")
    change(mine, 0, "move", "post-5", "level-3")
    if not CONTROL:
        shutil.rmtree(mine.authority)
        shutil.copytree(folder / "backup", mine.authority)
        say(change(mine, 0, "merge"))
    say(load("level-2"))
    spread(mine)
    until(lambda: goes(mine, 0, "--place", "level-3"), "a GO")
    mine.stop(5)
    done = at(mine, 0, "mine", "--place", "level-3", *WIDE)
    say(done.stdout)
    require(done.returncode == 1, "an unedited cell undid the move, and level-3 gets a GO with its controller dead")
