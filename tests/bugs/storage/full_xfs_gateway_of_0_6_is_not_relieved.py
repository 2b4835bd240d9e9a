"""A gateway of 0.6 has filled its XFS disk, and is upgraded. Its archive has no identity yet, and one reserve of noise.

Right: its mirror relieves it. With CONTROL=1 it has this version's identity and spares.
"""

import os
import time
from pathlib import Path

from _disks import a_day, mirror, surface
from rig import confirmed, require, until, within
from rig.archives import CONTROL, states
from rig.disks import fill_for_good, real_disk


def case(folder: Path) -> None:
    mine = surface(folder, keep_days=0)
    kept = mine.archives[0]
    real_disk(kept.parent, "xfs")
    mine.settle()
    a_day(mine, "old")
    until(lambda: (kept / "segments/keep-days").exists() and (kept / "segments/reserve").exists(), "the upkeep")
    mine.stop(0)
    if not CONTROL:
        for later in (*kept.glob("segments/reserve*"), kept / ".identity", mine.devices[0] / "archive-mount"):
            later.unlink()
        (kept / "segments/reserve").write_bytes(os.urandom(144 << 10))
    fill_for_good(kept.parent)
    mine.start(0)
    said: list[str] = []

    def relieved() -> bool:
        said[:] = mirror(mine, confirmed(folder / "all"), "--relieve")[1]["remarks"]
        time.sleep(3)
        return "retired" in states(kept)

    require(within(45, relieved), f"the gateway keeps what the mirror holds, and stays full: {said}")
