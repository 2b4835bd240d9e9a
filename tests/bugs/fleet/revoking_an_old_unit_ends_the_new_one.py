"""A dead unit is replaced with `admit --replaces`, and is later stolen from the workshop.
keys.md says to revoke its key,
"even if it is already retired", so `roster revoke` is given that key.

The new unit must go on, or the command must refuse. With CONTROL=1 the new unit was admitted as a device of its own.
"""

import time
from pathlib import Path

from rig import Mine, require, text, until
from rig.fleet import CONTROL, at, change, keys, new_unit, say


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0], voters=range(5))
    mine.settle()
    old = keys(mine)[5]
    mine.stop(5)
    if CONTROL:
        change(mine, 0, "retire", "post-5", "--for-good")
    change(mine, 0, "admit", new_unit(mine, 5), "--name" if CONTROL else "--replaces", "post-5")
    until(lambda: mine.answers(5), "the new unit to join")
    mine.settle()
    text("--device", mine.devices[5], "stamp", mine.roster, "--out", folder / "before")
    say(at(mine, 0, "roster", "revoke", old, "--mine", mine.authority))
    mine.install(0)
    time.sleep(10)
    after = at(mine, 5, "stamp", mine.roster, "--out", folder / "after")
    before = at(mine, 0, "verify", folder / "before", "--roster", mine.roster)
    require(after.returncode == before.returncode == 0,
            f"the new unit says '{after.stderr.strip()}', and `verify` of its earlier record exits {before.returncode}")
