"""A stamp that was clear is exposed again, and its issuer tells the holders, who acknowledge that. Their daemons are
killed a few seconds later, and start again. The issuer runs on for a minute, and is then destroyed.

"An issuer tells its two holders how much of its log is clear, and tells them again if less is." Right: they send the
stamp on, or report it. With CONTROL=1 the holders are not restarted.
"""

import time
from pathlib import Path

from _relapse import DEVICES, clear_stamp, require_heirs, tunnel
from rig import until
from rig.sites import CONTROL


def case(folder: Path) -> None:
    mine = tunnel(folder)
    stamp = clear_stamp(mine)
    far = [number for number in mine.holders(stamp) if number >= 10]
    mine.cut(range(10), range(10, DEVICES))
    mine.stop(*far)
    for number in far:
        mine.wipe(number)
    mine.start(*far)
    until(lambda: time.sleep(0.5) or mine.records(0)["exposed"], "the issuer to notice")
    time.sleep(22)  # It tells them 10 to 20 s later.
    if not CONTROL:
        mine.stop(1, 2)
        mine.start(1, 2)
    time.sleep(60)
    mine.stop(0)
    require_heirs(mine, stamp)
