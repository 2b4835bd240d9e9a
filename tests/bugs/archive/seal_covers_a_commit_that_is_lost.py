"""The daily `seal` runs while a gateway's commit waits for its disk. Then the power fails in the whole mine.

Right: the archive has all that its seal covers. With CONTROL=1 the commit ends before the cut.
"""

import time
from pathlib import Path

from rig import Mine, require, text, until, within
from rig.archives import CONTROL, command, uploaded, verdict
from rig.volatile_disks import Disk, blackout


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0])
    kept = mine.archives[0]
    disk = Disk(kept.parent)
    mine.settle()
    uploaded(mine, "before")
    time.sleep(5)
    disk.hold("*.open:*")
    mine.stamp(2, "roof fall")
    until(disk.hits, "a commit")
    text("seal", kept)
    if CONTROL:
        disk.release()
        time.sleep(3)
    blackout(mine, [disk])
    first = command("audit", kept)
    mine.start()
    has_mended = within(90, lambda: command("audit", kept).returncode == 0)
    require(first.returncode == 0, f"after the cut: {verdict(first)}. With the mine back, it is "
                                   f"{'mended' if has_mended else verdict(command('audit', kept))}")
