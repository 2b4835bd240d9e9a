"""An archive frees two gateways in turn, by `collect --keep-days`. It outgrows its disk, so it is moved to a new one,
which is mounted at the same path, and confirmed there. The first gateway is collected. The host then starts without the
new disk, which /etc/fstab does not list, and the second is collected.

Right (docs/archive.md, Retention): nothing is given up at the old place once "a later one has taken its place: a copy
of it, one on a disk that is mounted over it". With CONTROL=1 the second gateway too has met the new disk.
"""

import shutil
from pathlib import Path

from _days import a_day, stamps_of
from rig import Mine, must, require, text, until
from rig.archives import CONTROL, command, own_cache, states
from rig.disks import real_disk


def case(folder: Path) -> None:
    own_cache(folder)
    mine, point, disk = Mine(folder, 4, gateways=[0, 3]), folder / "srv", folder / "disk"
    archive, (first, second) = point / "archive", mine.archives.values()
    mine.settle()
    a_day(mine, "monday")
    text("segments", "confirm", archive)
    for gateway in (first, second):
        text("collect", archive, gateway, "--keep-days", 0)

    real_disk(disk, size_mb=64)
    shutil.move(archive, disk)
    must("mount", "--bind", disk, point)
    text("segments", "confirm", archive)
    for gateway in (first, second) if CONTROL else (first,):
        text("collect", archive, gateway, "--keep-days", 0)

    a_day(mine, "tuesday", gateway=3)
    until(lambda: stamps_of("tuesday", second) == 100, "the second gateway")
    text("segments", "mend", second)
    must("umount", point)
    done = command("collect", archive, second, "--keep-days", 0)
    must("mount", "--bind", disk, point)
    command("collect", archive, second)
    has = stamps_of("tuesday", archive)
    require(has == 100, f"with its disk away `collect` exits {done.returncode}, and says: {done.stdout}{done.stderr}"
                        f"The gateway's segments are {states(second)}. Once the disk is back, and that gateway is "
                        f"collected again, the archive has {has} of that day's 100 stamps")
