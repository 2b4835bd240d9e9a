"""A new era is signed away from the mine, by a clock that is a day fast, and is carried to a running device.

Right: `install` refuses it, and an era on the right date then takes its place.
"""

import time
from pathlib import Path

from rig import eventually, require, text
from rig.hosts import Site, true_ns


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4)
    sign = "roster", "new-era", "--mine", mine.authority, *(f"--alive=post-{number}" for number in range(5))
    install = "roster", "install", mine.authority / "roster"
    mine.settle()
    text(*sign, "--date", f"@{int(time.time()) + 86_400}")
    refused = mine.at(0, *install)
    require(refused.returncode == 2 and "s ahead of this device" in refused.stderr, f"it is installed: {refused}")
    text(*sign)
    require(mine.at(0, *install).returncode == 0, "an era on the right date is refused")
    eventually(240, lambda: {mine.client(each).now().era for each in mine.running} == {2} and mine.synchronized(),
               "the second era has no time")
    require(abs((mine.client(4).now().time_ns or 0) - true_ns()) < 120 * 10**9, "the refused era has moved the time")
    text(*sign, "--date", f"@{int(time.time()) + 86_400}")
    require(mine.at(0, *install, "--era-ahead").returncode == 0, "a date that is confirmed is refused")
