"""A sensor's disk is btrfs. All its stamps are in two archives, so it may erase them, when another program fills it.

Right: it erases them by means of its reserve, and stamps again. With CONTROL=1 the disk is XFS.
"""

import os
import shutil
import time
from pathlib import Path

import meshtime
from _disks import start_as_the_service
from rig import Mine, confirmed, require, status, until, within
from rig.archives import CONTROL, command
from rig.disks import fill_for_good, real_disk

SENSOR = 3


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0, 1])
    disk = mine.devices[SENSOR]
    disk.rename(folder / "aside")
    real_disk(disk, "xfs" if CONTROL else "btrfs")
    shutil.copytree(folder / "aside", disk, dirs_exist_ok=True)
    start_as_the_service(mine, SENSOR)
    for _ in range(400):
        mine.client(SENSOR).stamp_all([meshtime.Event.of(os.urandom(256), carry=True) for _ in range(25)])
    until(lambda: time.sleep(1) or status(disk)["backlog"] == 0, "the upload")
    time.sleep(20)
    before = (disk / "store.db").stat().st_size
    fill_for_good(disk)
    outcomes: list[object] = []

    def works() -> bool:
        time.sleep(1)
        outcomes.extend(mine.client(SENSOR).stamp_all([meshtime.Event.of(os.urandom(256), carry=True)], timeout_s=5))
        return isinstance(outcomes[-1], meshtime.Stamp) and (disk / "store.db").stat().st_size < before

    if within(120, works):
        return
    freed = command("collect", confirmed(folder / "all"), disk, "--key", mine.collector, "--free")
    require(within(30, works),
            f"after 150 s its store still has {(disk / 'store.db').stat().st_size >> 10} of {before >> 10} KiB, and "
            f"{sum(isinstance(each, meshtime.Stamp) for each in outcomes)} of {len(outcomes)} stamps were issued. The "
            f"last got {outcomes[-1]!r:.200}. `collect --free` exits {freed.returncode}: {freed.stderr.strip()}")
