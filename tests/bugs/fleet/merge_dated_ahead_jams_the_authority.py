"""Away from the mine, a clock that is a year fast signs a merge. `roster install` refuses its era, and says to set the
clock and sign another. The operator does so, and then has a stolen device to revoke.

Right (docs/roster.md): "sign another era, which sets that one aside and keeps your other changes".
With CONTROL=1 the fast clock signs a plain new era. With TWICE=1 it signs two, the second one an hour fast.
"""

import os
import shutil
import time
from pathlib import Path

from rig import Mine, require, text
from rig.fleet import CONTROL, at

SIZE, YEAR_S = 5, 365 * 86_400
TWICE = os.environ.get("TWICE") == "1"


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, reach=4, gateways=[0])
    mine.settle()
    away, alive = ("--device", folder / "office", "roster"), [f"--alive=post-{number}" for number in range(SIZE)]
    own = ("--mine", mine.authority)
    shutil.copytree(mine.authority, folder / "copy")
    text(*away, "place", "post-1", "ramp", *own)
    text(*away, "place", "post-2", "shaft", "--mine", folder / "copy")
    first = ("new-era",) if CONTROL or TWICE else ("merge", folder / "copy/roster")
    text(*away, *first, *own, *alive, "--date", f"@{int(time.time()) + YEAR_S}")
    if TWICE:
        text(*away, "new-era", *own, *alive, "--date", f"@{int(time.time()) + 3600}")
    refused = at(mine, 0, "roster", "install", mine.roster)
    assert refused.returncode == 2 and "sign another era" in refused.stderr, refused

    again = at(mine, 0, "roster", "new-era", *own)
    text(*away, "revoke", "collector", *own)
    installed = at(mine, 0, "roster", "install", mine.roster)
    require(again.returncode == 0 and installed.returncode == 0,
            f"`new-era` exits {again.returncode}: {again.stderr}A revocation is then refused too: {installed.stderr}")
