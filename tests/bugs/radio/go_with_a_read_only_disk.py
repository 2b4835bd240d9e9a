"""A device starts on a read-only disk, and is asked for no stamp. No report that it makes then gives GO."""

import json
import time
from pathlib import Path

from rig import BUILD, Mine, must, require, run, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0], disks_mb={3: 8}, voters=[0, 1, 2, 4])
    mine.settle()
    mine.stop(3)
    must("mount", "-o", "remount,ro", mine.devices[3])
    mine.start(3)
    began = time.monotonic()
    until(lambda: status(mine.devices[3])["disk_error"], "the disk to fail")
    while time.monotonic() < began + 100:
        said = json.loads(run(BUILD / "bin/meshtime", "--json", "mine", "post-3", "--device", mine.devices[0]).stdout)
        require(not said["go"] or said["oldest_news_s"] > time.monotonic() - began - 2, "it says GO")
        time.sleep(1)
