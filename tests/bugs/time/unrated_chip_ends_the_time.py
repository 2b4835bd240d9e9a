"""A mine has the default roster, which does not rate calendars, and no feed. Its hosts keep their chips in local time,
and so set them an hour ahead when summer time begins. Nothing is paused, and no power is lost.

Right: the mine keeps its time, or gets it back unaided, as 0.5 does. With CONTROL=1 the chips are set an hour back.
"""

import time
from pathlib import Path

from rig import Mine, require, within
from rig.chips import CONTROL, add_chip, hide_chips


def case(folder: Path) -> None:
    ahead = 0
    hide_chips()
    add_chip("rtc0", lambda: time.time() + ahead)
    mine = Mine(folder, 5, reach=4)
    mine.settle()
    time.sleep(20)
    ahead = -3600 if CONTROL else 3600
    time.sleep(20)
    back = within(180, mine.synchronized)
    require(back, f"there is no time after 200 s: {mine.client(0).now().reason}")
