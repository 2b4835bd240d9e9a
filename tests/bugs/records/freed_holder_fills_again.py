"""Two holders are full, and their warning says to run `collect --free`. After that has been run on both, they must
have room for new stamps. With CONTROL=1 it is run on the issuer too.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import confirmed, require, status, text
from rig.sites import CONTROL, Site


def case(folder: Path) -> None:
    mine = Site(folder, 3, disks_mb={1: 6, 2: 6})
    mine.settle()
    sensor = mine.client(0)
    while sensor.stamp_all([meshtime.Event.of(os.urandom(200), carry=True) for _ in range(30)])[-1].copies > 1:
        pass
    assert any("collect --free" in warning for warning in status(mine.devices[1])["warnings"])
    full = mine.records(1)["copy_bytes"]
    text("collect", confirmed(folder / "laptop"), *mine.devices[0 if CONTROL else 1:], "--key", mine.collector,
         "--free")
    time.sleep(60)
    again = mine.records(1)["copy_bytes"]
    copies = [sensor.stamp_all([meshtime.Event.of(os.urandom(200), carry=True) for _ in range(30)])[-1].copies
              for _ in range(20)]
    require(min(copies) == 3,
            f"a holder that was freed of {full} bytes holds {again} a minute later, and new stamps get "
            f"{copies} copies")
