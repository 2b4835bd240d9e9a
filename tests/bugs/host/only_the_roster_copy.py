"""A stopped device's roster is moved out of its folder, as for two histories. Roster commands still work.

`MOVE=0` is the control.
"""

import os
from pathlib import Path

from rig import BUILD, Mine, require, run


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, voters=range(4))
    mine.start(0, 1, 2)
    mine.stamp(0, "roof fall")
    mine.stop()
    if os.environ.get("MOVE") != "0":
        (mine.devices[0] / "roster").rename(folder / "kept")
    print(sorted(os.listdir(mine.devices[0])))
    roster = (BUILD / "bin/meshtime", "--device", mine.devices[0], "roster")
    alive = [f"--alive=post-{each}" for each in range(4)]
    done = [run(*roster, "revoke", "--mine", mine.authority, "post-5", *alive), run(*roster, "install", mine.roster)]
    require(all(each.returncode == 0 for each in done), f"{[(each.returncode, each.stderr) for each in done]}")
