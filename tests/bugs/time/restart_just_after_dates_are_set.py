"""Of seven hosts with sound chips and no feed, two neighbours have their dates put a minute forward. Their daemons are
restarted before they have ruled on that, at three different instants.

Right: the other chips deny a pause, and the whole mine is soon tight. With CONTROL=1 no date is set.
"""

import time
from pathlib import Path

from _hosts import Hosts
from rig import require, within
from rig.hosts import CONTROL


def case(folder: Path) -> None:
    mine = Hosts(folder, 7, 3)
    mine.settle()
    for pair, after_s in (((0, 1), 1), ((5, 6), 5), ((2, 3), 10)):
        time.sleep(15)
        for number in () if CONTROL else pair:
            mine.set_date(number, 60 + 10 * after_s)
        time.sleep(after_s)
        mine.stop(*pair)
        mine.start(*pair)
        require(within(120, lambda: set(mine.states()) == {"ok"}),
                f"after a restart {after_s} s after two dates were set, the mine has {mine.states()}")
