"""The authority's key is replaced, but its old folder still works. A new unit is given only --authority.

Right: the unit takes no roster of the replaced key, while devices in its earshot have the true one.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, ask, require
from rig.fleet import change, new_unit, spread


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[0], voters=range(5))
    change(mine, 0, "retire", "post-5", "post-6", "--for-good")
    mine.start(*range(5))
    mine.settle()
    spare = (mine.authority / "spare.key").rename(folder / "spare.key")
    lost = shutil.copytree(mine.authority, folder / "lost")
    (mine.authority / "authority.key").unlink()
    change(mine, 0, "recover", "--spare", spare)
    spread(mine)

    key = new_unit(mine, 5, lost)  # That folder knows of no signer to name.
    change(mine, 6, "enrol", new_unit(mine, 6, lost), "--name", "bench", "--role", "gateway", authority=lost)
    change(mine, 6, "admit", key, "--name", "taken", authority=lost)
    held, deadline = mine.devices[5] / "roster", time.monotonic() + 90
    while not held.exists() and time.monotonic() < deadline:
        time.sleep(1)
    names = [each["name"] for each in ask("roster", "show", held)["devices"]] if held.exists() else []
    require("taken" not in names, "the unit took the replaced key's roster")
