"""A client stamps one event after another while its device is cut off. Then the cut heals.

Right: with five sound neighbours in reach, the next stamp would survive its device as soon as it is issued.
With CONTROL=1 the client rests for 0.3 s before it.
"""

import threading
import time
from pathlib import Path

import meshtime
from rig import require
from rig.hosts import CONTROL, Site

HEALS = 5  # On a busy host, the neighbours may be heard before the client learns of the heal.


def first_after_a_heal(mine: Site) -> meshtime.Stamp:
    mine.cut([0], range(1, 6))
    time.sleep(30)
    for _ in range(20):
        mine.stamp(0, "reading")
    healing = threading.Thread(target=mine.heal)
    healing.start()
    while healing.is_alive():
        mine.stamp(0, "reading")
    time.sleep(0.3 if CONTROL else 0)
    return mine.stamp(0, "roof fall")[0]


def case(folder: Path) -> None:
    mine = Site(folder, 6, reach=5)
    mine.settle()
    for _ in range(HEALS):
        stamp = first_after_a_heal(mine)
        require(stamp.copies > 1, "a stamp that was asked for after the heal had one copy")
