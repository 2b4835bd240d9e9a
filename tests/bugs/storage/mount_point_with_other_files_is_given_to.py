"""A job's first run finds its disk not mounted. The mount point holds a file of somebody else's.

Right: it gives nothing up, as /etc/fstab has a disk for that folder. With the disk mounted, it does.
"""

from pathlib import Path

from _disks import a_day, surface
from rig import must, require, text
from rig.archives import command, states
from rig.disks import real_disk


def case(folder: Path) -> None:
    mine, point, table = surface(folder), folder / "big", folder / "fstab"
    point.mkdir()
    (point / "README").write_text("The archive's disk goes here\n")
    table.write_text("# Disks\n/swapfile none swap sw 0 0\nLABEL=root / ext4 defaults 0 1\n"
                     f"LABEL=big {point}/ ext4 nofail 0 2\n")
    must("mount", "--bind", table, "/etc/fstab")
    mine.settle()
    a_day(mine, "monday", 3)
    job = ("collect", point / "mine/archive", mine.archives[0], "--keep-days", 0)
    require(command("segments", "confirm", point / "mine/archive").returncode == 2, "it is confirmed with no disk")
    done = command(*job)
    require(done.returncode != 0 and "not mounted" in done.stderr and "retired" not in states(mine.archives[0]),
            f"the gateway gives its records up to a bare mount point, and the job exits {done.returncode}")
    shelve = ("segments", "retire", folder / "own", point, "--keep-days", 0)
    text("collect", folder / "own", mine.archives[0])
    done = command(*shelve)
    require(done.returncode != 0 and "not mounted" in done.stderr and "retired" not in states(folder / "own"),
            f"the mount point itself is taken for a shelf, and the job exits {done.returncode}")
    real_disk(point)
    for each in (point / "mine/archive", point):
        text("segments", "confirm", each)
    done = command(*job)
    require(done.returncode == 0 and "retired" in states(mine.archives[0]), f"its disk is refused: {done.stderr}")
    done = command(*shelve)
    require(done.returncode == 0 and "retired" in states(folder / "own"), f"its disk is no shelf: {done.stderr}")
