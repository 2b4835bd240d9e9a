"""The authority's folder is restored from a backup, and signs one update before `install` tells of the fork.

Since the backup, the spreadsheet had put a controller in level-2, and `roster move` had then put it in level-3. After
`roster merge` the spreadsheet is loaded again, unedited. That must not undo the move, so when the controller dies,
level-3 must get no GO. With CONTROL=1 the restored folder signs nothing before the merge.
"""

import shutil
from pathlib import Path

from rig import Mine, require, text, until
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
    spread(mine)
    shutil.rmtree(mine.authority)
    shutil.copytree(folder / "backup", mine.authority)
    if not CONTROL:
        text("--device", folder / "office", "roster", "rename", "post-1", "pump", "--mine", mine.authority)
    say(text("--device", mine.devices[0], "roster", "merge", "--mine", mine.authority))
    spread(mine)
    until(lambda: goes(mine, 0, "--place", "level-3"), "a GO after the merge")
    say(load("level-2"))
    spread(mine)
    until(lambda: goes(mine, 0, "--place", "level-3"), "a GO")
    mine.stop(5)
    done = at(mine, 0, "mine", "--place", "level-3", *WIDE)
    say(done.stdout)
    require(done.returncode == 1, "an unedited cell undid the move, and level-3 gets a GO with its controller dead")
