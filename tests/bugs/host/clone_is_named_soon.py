"""A device's card is copied, and both units run side by side. The gateway names them within two rounds of reports."""

import shutil
from pathlib import Path

from rig import BUILD, Mine, eventually, run


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, gateways=[0])
    shutil.rmtree(mine.devices[5])
    shutil.copytree(mine.devices[4], mine.devices[5])
    mine.start(0, 1, 2, 3, 4)
    mine.settle()
    mine.start(5)
    eventually(80, lambda: "two units" in run(BUILD / "bin/meshtime", "--device", mine.devices[0], "mine").stdout,
               "the clone is not named")
