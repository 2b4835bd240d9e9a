"""`segments retire` is killed at each of its first syncs and changes of mode, and is then run again.

Right: that run retires the segments. The shelf needs no second confirming.
"""

import shutil
from pathlib import Path

from _disks import a_day, surface
from rig import confirmed, require, run, text
from rig.archives import COMMAND, command, states


def case(folder: Path) -> None:
    mine = surface(folder)
    mine.settle()
    a_day(mine, "monday", 3)
    mine.stop()
    text("collect", folder / "whole", mine.archives[0])
    for call, turn in (("fchmodat", 1), ("fsync", 1), ("fsync", 2), ("fsync", 3), ("fsync", 4)):
        archive = Path(shutil.copytree(folder / "whole", folder / f"{call}{turn}"))
        job = ("segments", "retire", archive, confirmed(Path(f"{archive}.shelf/of/today")), "--keep-days", 0)
        run("strace", "-f", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={turn}", COMMAND, *job)
        done = command(*job)
        require(done.returncode == 0 and "retired" in states(archive), f"after a kill at {call} {turn}: {done.stderr}")
