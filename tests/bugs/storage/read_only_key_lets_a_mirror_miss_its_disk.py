"""A relieving mirror's key is in a read-only folder, as a container's secrets are. It runs once with its disk away.

Right: it relieves the gateway while the disk is there, and only then. With CONTROL=1 that folder can be written.
"""

from pathlib import Path

from _disks import a_day, mirror, surface
from rig import archived, confirmed, eventually, must, require, until, within
from rig.archives import CONTROL, states
from rig.disks import real_disk


def case(folder: Path) -> None:
    mine, point = surface(folder, keep_days=0), folder / "mnt"
    kept = mine.archives[0]
    point.mkdir()
    (point / "readme").touch()
    real_disk(folder / "disk")
    must("mount", "--bind", "-o", "rw" if CONTROL else "ro", mine.collector, mine.collector)
    mine.settle()
    until((kept / "segments/keep-days").exists, "the upkeep")
    must("mount", "--bind", folder / "disk", point)
    until(lambda: mirror(mine, confirmed(point / "archive"), "--relieve")[0] == 0, "the mirror")
    must("umount", point)
    a_day(mine, "gas")
    said = mirror(mine, point / "archive", "--relieve")[1]["remarks"]
    require(not within(4, lambda: "retired" in states(kept)), f"it relieves the gateway without its disk: {said}")
    must("mount", "--bind", folder / "disk", point)
    said = mirror(mine, point / "archive", "--relieve")[1]["remarks"]
    eventually(60, lambda: "retired" in states(kept), f"with its disk it does not: {said}")
    require("gas" in archived(point / "archive"), "the archive lacks what was given up")
