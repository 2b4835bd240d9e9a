"""The authority's key is replaced, but its old folder still works. A new unit is given only --authority, and hears
nobody but the thief.

All that it is given and hears was made from the old folder. So it is the same in a mine whose key was never replaced,
where it must join. With CONTROL=1 the key is not replaced.
"""

import shutil
from pathlib import Path

from rig import Mine, ask, require, within
from rig.fleet import CONTROL, change, new_unit, spread


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[0], voters=range(5))
    change(mine, 0, "retire", "post-5", "post-6", "--for-good")
    mine.start(*range(5))
    mine.settle()
    spare = (mine.authority / "spare.key").rename(folder / "spare.key")
    lost = shutil.copytree(mine.authority, folder / "lost")
    if not CONTROL:
        (mine.authority / "authority.key").unlink()
        change(mine, 0, "recover", "--spare", spare)
        spread(mine)

    mine.cut([5, 6], range(5))
    key = new_unit(mine, 5, lost)
    change(mine, 6, "enrol", new_unit(mine, 6, lost), "--name", "bench", "--role", "gateway", authority=lost)
    change(mine, 6, "admit", key, "--name", "taken", authority=lost)
    held = mine.devices[5] / "roster"
    names = [each["name"] for each in ask("roster", "show", held)["devices"]] if within(90, held.exists) else []
    require(("taken" in names) == bool(CONTROL), f"the unit took the replaced key's roster: {'taken' in names}")
