"""A device behind a cut makes stamps, which have no other copy. An older `store.db` is put in place with `cp` while its
daemon runs, and it goes on stamping. Files that are replaced under a running daemon must cost nothing, and above all no
stamp that is issued afterwards. So after a clean restart it must return them all.

With CONTROL=1 the older file is put in place with `mv`.
"""

import os
import shutil
import signal
from pathlib import Path

import meshtime
from rig import Mine, must, require


def missing(mine: Mine, stamps: list[meshtime.Stamp]) -> int:
    count = 0
    for stamp in stamps:
        try:
            mine.client(0).get(stamp.id)
        except (meshtime.Refused, meshtime.InDoubt):
            count += 1
    return count


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    store, backup = mine.devices[0] / "store.db", folder / "backup.db"
    mine.start(0)
    mine.stamp(0, "old")
    mine.stop(0, how=signal.SIGTERM)
    shutil.copy(store, backup)
    mine.start(0)
    before = [mine.stamp(0, f"before {number}")[0] for number in range(60)]
    must("mv" if os.environ.get("CONTROL") == "1" else "cp", backup, store)
    after = [mine.stamp(0, f"after {number}")[0] for number in range(60)]
    noticed = "damage" in mine.log(0)
    mine.stop(0, how=signal.SIGTERM)
    mine.start(0)
    lost = missing(mine, before), missing(mine, after)
    require(lost == (0, 0), f"lost {lost[0]} of 60 stamps from before the copy, and {lost[1]} of 60 issued after it; "
                            f"the daemon {'noticed' if noticed else 'noticed nothing'} while it ran")
