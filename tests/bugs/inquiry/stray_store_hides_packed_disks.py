"""A folder of disks has a packed disk, and one device's bare store. `collect` still names the packed one."""

import tarfile
from pathlib import Path

from rig import BUILD, Mine, require, run


def case(folder: Path) -> None:
    mine, disks = Mine(folder, 5, reach=4), folder / "disks"
    mine.settle()
    mine.stamp(4, "roof fall")
    mine.stop()
    disks.mkdir()
    for device in mine.devices[:3]:
        device.rename(disks / device.name)
    with tarfile.open(disks / "device4.tar.gz", "w:gz") as file:
        file.add(mine.devices[4], "device4")
    assert "device4.tar.gz" in run(BUILD / "bin/meshtime", "collect", folder / "first", disks).stderr
    for store in mine.devices[3].glob("store.db*"):
        store.rename(disks / store.name)
    done = run(BUILD / "bin/meshtime", "collect", folder / "second", disks)
    require(done.returncode == 1, f"the packed disk is passed over in silence: {done.stdout}")
