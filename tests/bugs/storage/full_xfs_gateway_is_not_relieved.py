"""A gateway runs as the service's user, with `keep_days`. Its XFS disk is full, and so refuses any new file, when its
mirror comes back with `--relieve`.

The mirror holds all its old segments, so the gateway must give them up. With CONTROL=1 the disk is not full.
"""

from pathlib import Path

from _disks import require_relief
from rig.archives import CONTROL


def case(folder: Path) -> None:
    require_relief(folder, "xfs", full=not CONTROL)
