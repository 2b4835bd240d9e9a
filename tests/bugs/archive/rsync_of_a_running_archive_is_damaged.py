"""The manual's backup, `rsync -a --delete` and then `audit` of the copy, of a gateway that is taking 40 stamps a
second.

The backup's disk or link takes 2 MB a second. rsync exits 0, so the audit must find no fault, and the copy must have
every stamp that was archived before it began. With CONTROL=1 nothing is stamped during a copy. It needs rsync.
"""

import contextlib
import time
from pathlib import Path

from rig import Mine, must, require, until
from rig.archives import CONTROL, command, own_cache, stamping, timeline, uploaded, verdict

COPIES = 8


def case(folder: Path) -> None:
    own_cache(folder)
    mine, backup = Mine(folder, 4, gateways=[0]), folder / "backup"
    kept = mine.archives[0]
    mine.settle()
    [growing] = (kept / "segments").glob("*.open")
    with stamping(mine):
        until(lambda: growing.stat().st_size > 4_500_000, "an open file that is half full")
    faults, lacking = [], []
    for copy in range(COPIES):
        with stamping(mine, 0.1):
            time.sleep(1)
        uploaded(mine, f"before copy {copy}")
        before = timeline(kept)[1]
        with contextlib.nullcontext() if CONTROL else stamping(mine, 0.1):
            must("rsync", "-a", "--delete", "--bwlimit=2m", f"{kept}/", f"{backup}/")
        if (audit := command("audit", backup)).returncode != 0:
            faults.append(verdict(audit))
        lacking.append(len(before - timeline(backup)[1]))
    assert command("audit", kept).returncode == 0
    require(not faults and not any(lacking),
            f"{len(faults)} of {COPIES} backups fail their audit, and they lack {lacking} earlier stamps: {faults[:1]}")
