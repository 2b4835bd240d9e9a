"""The daily jobs that give records up run while their target's disk is not mounted, and again once it is.

Right: they refuse the first time. And `events` under sudo leaves its index to the archive's owner.
"""

import os
from pathlib import Path

from rig import Mine, confirmed, must, require, text
from rig.archives import command, own_cache, uploaded
from rig.disks import real_disk


def case(folder: Path) -> None:
    own_cache(folder)
    mine, disk, point, local = Mine(folder, 4, gateways=[0]), folder / "disk", folder / "mnt", folder / "all"
    point.mkdir()
    real_disk(disk)
    mine.settle()
    mine.stamp(2, "shot", keyed=True)
    uploaded(mine, "gas")
    text("collect", local, mine.archives[0])
    os.chown(local, 1234, 1234)
    text("events", local)
    require({each.stat().st_uid for each in local.glob("tries.db*")} == {1234}, "the index is root's")
    for is_mounted in (True, False, True):
        must("mount", "--bind", disk, point) if is_mounted else must("umount", point)
        for job in (("segments", "retire", local, confirmed(point / "shelf"), "--keep-days", 0),
                    ("collect", confirmed(point / "all"), mine.archives[0], "--keep-days", 0),
                    ("collect", point / "all", mine.devices[2], "--key", mine.collector, "--free")):
            done = command(*job)
            require(done.returncode == 0 if is_mounted else done.returncode and "not mounted" in done.stderr,
                    f"{job} exits {done.returncode}: {done.stdout}{done.stderr}")
