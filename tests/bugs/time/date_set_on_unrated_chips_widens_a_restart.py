"""Seven hosts with unrated chips and no feed have their dates put a minute forward while their daemons run: three, and
then four. Each rules that it was not paused. The four are killed and started before the time is next saved, at the
half minute.

Right: the mine keeps its time. With CONTROL=1 they are killed after that.
"""

import time
from pathlib import Path

from _hosts import Hosts
from rig import require
from rig.hosts import CONTROL

SIZE, FIRST, THEN = 7, (1, 3, 5), (0, 2, 4, 6)


def case(folder: Path) -> None:
    mine = Hosts(folder, SIZE, 3)
    mine.settle()
    for number in FIRST:
        mine.set_date(number, 60)
    time.sleep(25)
    time.sleep(30.5 - int(mine.json(0, "now")["time_ns"]) / 1e9 % 30)
    for number in THEN:
        mine.set_date(number, 60)
    time.sleep(35 if CONTROL else 18)
    assert set(mine.states()) == {"ok"}
    mine.stop(*THEN)
    mine.start(*THEN)
    last = mine.watch(45)[-1]
    require(set(last) == {"ok"}, f"45 s after the restart the mine has {last}")
