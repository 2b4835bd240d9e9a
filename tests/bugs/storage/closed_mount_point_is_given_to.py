"""A job's first run finds its disk not mounted. The mount point is an empty folder that is closed to other users.

Right (docs/archive.md): it gives nothing up. With CONTROL=1 others may enter that folder.
"""

from pathlib import Path

from _disks import a_day, surface
from rig import require
from rig.archives import CONTROL, command, states


def case(folder: Path) -> None:
    mine, point = surface(folder), folder / "mnt"
    point.mkdir()
    point.chmod(0o755 if CONTROL else 0o750)
    mine.settle()
    a_day(mine, "monday", 3)
    done = command("collect", point / "archive", mine.archives[0], "--keep-days", 0)
    require(done.returncode != 0 and "here" in states(mine.archives[0]),
            f"the gateway gives its records up to a bare mount point, and the job exits {done.returncode}")
