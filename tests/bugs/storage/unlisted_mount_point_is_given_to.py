"""A job's first run goes to a folder of the root disk that holds other files, and which /etc/fstab does not name.

That may be just the folder that was meant. Or a disk is mounted there by hand, and is away. The host is the same in
both histories, so nothing may be given up until the operator has confirmed it.
"""

from pathlib import Path

from _disks import a_day, surface
from rig import require
from rig.archives import command, states
from rig.disks import real_disk


def case(folder: Path) -> None:
    mine, point = surface(folder), folder / "data"
    point.mkdir()
    (point / "README").write_text("Records\n")
    mine.settle()
    a_day(mine, "monday", 3)
    done = command("collect", point / "archive", mine.archives[0], "--keep-days", 0)
    require(command("audit", point / "archive").returncode in (0, 1), "the folder has no archive")
    real_disk(point)  # Only now do the two histories part.
    require("retired" not in states(mine.archives[0]) or (point / "archive").exists(),
            f"the only copy is hidden under the disk that was meant, and the job exited {done.returncode}")
