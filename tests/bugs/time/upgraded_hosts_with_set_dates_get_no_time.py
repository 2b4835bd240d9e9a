"""Of seven hosts with sound chips and no feed, five still run 0.7. The two that are upgraded are stopped, have their
dates put a minute forward, and are started.

Right: they soon have the time, as they do in a mine that is all on 0.7 or all on 0.8.
With CONTROL=1 they stay on 0.7. WATCH_S is how long it waits.
"""

import os
import time
from pathlib import Path

from _hosts import Hosts
from rig import require
from rig.hosts import CONTROL

SIZE = 7
WATCH_S = int(os.environ.get("WATCH_S", 120))


def case(folder: Path) -> None:
    mine = Hosts(folder, SIZE, 3, old=range(0 if CONTROL else 2, SIZE))
    mine.settle()
    time.sleep(10)
    mine.stop(0, 1)
    mine.set_date(0, 60)
    mine.set_date(1, 60)
    time.sleep(2)
    mine.start(0, 1)
    last = mine.watch(WATCH_S)[-1]
    require(set(last) == {"ok"}, f"{WATCH_S} s after two dates were set, the mine has {last}")
