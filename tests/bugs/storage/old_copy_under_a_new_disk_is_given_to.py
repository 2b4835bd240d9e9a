"""An archive on the root disk is copied to a new disk, which is mounted over it. The daily job goes on, and is
confirmed only if it asks. One day that disk is not mounted, so the job finds the old copy.

Right (docs/archive.md): "an earlier copy of one that has moved" is refused. With CONTROL=1 the new one is confirmed.
"""

from pathlib import Path

from _disks import a_day, surface
from rig import must, require, text
from rig.archives import CONTROL, command, states
from rig.disks import real_disk


def case(folder: Path) -> None:
    mine, point, disk = surface(folder), folder / "srv", folder / "disk"
    daily = ("collect", point / "archive", mine.archives[0], "--keep-days", 0)
    mine.settle()
    a_day(mine, "monday", 3)
    text("collect", point / "archive", mine.archives[0])
    text("segments", "confirm", point / "archive")
    text(*daily)
    real_disk(disk, size_mb=32)
    must("cp", "-a", point / "archive", disk)
    must("mount", "--bind", disk, point)
    if CONTROL or command(*daily).returncode != 0:
        text("segments", "confirm", point / "archive")
    text(*daily)
    must("umount", point)
    a_day(mine, "tuesday", 3)
    done = command(*daily)
    require(done.returncode != 0 and "here" in states(mine.archives[0]),
            f"the gateway gives its records up to the old copy, and the job exits {done.returncode}")
