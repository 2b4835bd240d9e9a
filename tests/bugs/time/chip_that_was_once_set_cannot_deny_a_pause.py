"""Seven hosts with chips and no feed. Five have their dates put 3 s forward, one at a time and while their daemons run,
as the manual advises. That costs nothing. Later the other two are stopped, set a minute forward, and started.

Right: the five chips that did not leap then deny a pause, and those five keep their time.
With CONTROL=1 the five were never set. With RELEASE=0.7 all run that.
"""

import os
import time
from pathlib import Path

from _hosts import Hosts
from rig import require
from rig.hosts import CONTROL

SIZE = 7


def case(folder: Path) -> None:
    mine = Hosts(folder, SIZE, 3, old=range(SIZE) if os.environ.get("RELEASE") else ())
    mine.settle()
    time.sleep(10)
    for number in range(2, SIZE):
        mine.set_date(number, 0 if CONTROL else 3)
        time.sleep(15)
    time.sleep(45)
    assert set(mine.states()) == {"ok"}
    mine.stop(0, 1)
    mine.set_date(0, 60)
    mine.set_date(1, 60)
    time.sleep(2)
    mine.start(0, 1)
    last = mine.watch(100)[-1]
    require(set(last) == {"ok"}, f"100 s after two dates were set, the mine has {last}")
