"""Two alarms are delivered, and the gateway dies a moment later. When it starts again, its archive's disk is mounted
a few seconds after the daemon is up.

The gateway must then show both, as its archive has them. With CONTROL=1 the disk is mounted first.
"""

import time
from pathlib import Path

from rig import Mine, archived, eventually, must
from rig.fleet import CONTROL, raise_alarm, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 5, gateways=[0])
    disk, mount_point = folder / "disk", mine.archives[0].parent
    disk.mkdir()
    must("mount", "--bind", disk, mount_point)
    mine.settle()
    raise_alarm(mine, 3, "test")
    time.sleep(5)
    raise_alarm(mine, 3, "tremor")
    alarm = raise_alarm(mine, 3, "methane")
    mine.stop(0)
    if not CONTROL:
        must("umount", "--lazy", mount_point)
    mine.start(0)
    if not CONTROL:
        time.sleep(5)
        must("mount", "--bind", disk, mount_point)
    mine.settle()
    later = raise_alarm(mine, 3, "later")
    assert shows(mine, 0, later) and {"methane", "later"} <= set(archived(mine.archives[0]))
    eventually(60, lambda: shows(mine, 0, alarm), "a delivered alarm is in the gateway's archive, and not on its page")
