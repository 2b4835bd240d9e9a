"""A device's radio is cut for some seconds. Stamps asked for once a beacon is back have their three copies."""

import time
from pathlib import Path

from rig import Mine, require

CUT_S = 17


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5)
    mine.settle()
    mine.cut([5], range(5))
    time.sleep(CUT_S)
    mine.heal()
    healed = time.monotonic()
    short = {}
    time.sleep(0.5)
    while time.monotonic() < healed + 15:
        time.sleep(0.3)
        asked = round(time.monotonic() - healed, 1)
        if (copies := mine.stamp(5, "roof fall")[0].copies) < 3:
            short[asked] = copies
    require(not short, f"beside five sound neighbours, copies by seconds since the heal: {short}")
