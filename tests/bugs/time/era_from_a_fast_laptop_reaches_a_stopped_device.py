"""A new era is signed away from the mine, by a clock that is a day fast, and is carried to a device that is stopped.

Right: `install` refuses it, as it does on a device that has a time.
"""

import time
from pathlib import Path

from rig import require, text
from rig.hosts import Site


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4)
    text("roster", "new-era", "--mine", mine.authority, *(f"--alive=post-{number}" for number in range(5)),
         "--date", f"@{int(time.time()) + 86_400}")
    done = mine.at(0, "roster", "install", mine.authority / "roster")
    require(done.returncode == 2, "an era that is a day ahead is installed")
    done = mine.at(0, "roster", "install", mine.authority / "roster", "--era-ahead")
    require(done.returncode == 0, f"a date that is confirmed is refused: {done.stderr}")
    done = mine.at(0, "roster", "install", mine.authority / "roster")
    require(done.returncode == 0, f"the era that the device is in is refused: {done.stderr}")
