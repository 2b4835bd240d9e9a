"""A mirror's archive is on ext4, that disk is full, and root runs `segments retire` to a disk with room.

The manual says that this works on a full disk. With CONTROL=1 the full disk is a tmpfs.
"""

import os
from pathlib import Path

from _disks import a_day, mirrored, surface
from rig import confirmed, must, require
from rig.archives import CONTROL, command, states
from rig.disks import fill_for_good, real_disk


def case(folder: Path) -> None:
    mine, disk = surface(folder), folder / "disk"
    archive = disk / "archive"
    disk.mkdir()
    if CONTROL:
        must("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk)
    else:
        real_disk(disk, "ext4")
    mine.settle()
    for day in ("monday", "tuesday"):
        a_day(mine, day)
        mirrored(mine, archive)
    mine.stop()
    fill_for_good(disk)
    done = [command("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0) for _ in range(3)][-1]
    room = os.statvfs(disk)
    require("retired" in states(archive),
            f"a full disk cannot be freed: exit {done.returncode}, {done.stderr.strip()}. The reserve still has "
            f"{(archive / 'segments/reserve').stat().st_size >> 10} KiB. Linux gives f_bfree as "
            f"{room.f_bfree * room.f_frsize >> 10} KiB, and f_bavail as {room.f_bavail * room.f_frsize >> 10}")
