"""A far holder is put back from a backup, which has the issuer's first start but not its second. A client then asks for
its stamps in order. The last one, which the far holder lacks, must not be called clear.

With CONTROL=1 the far holder only restarts.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from rig import require, until
from rig.sites import CONTROL, Site

DEVICES = 28
FALL = range(20)
WAIT_S = int(os.environ.get("WAIT_S", 160))  # Longer than the gap between two checks of a far holder.


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES)
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    earlier = [mine.stamp(0, f"tremor {number}")[0] for number in range(100)]
    until(lambda: time.sleep(1) or mine.records(0)["exposed"] == 0, "far copies")
    for number in range(len(FALL), DEVICES):
        with mine.paused(number):
            shutil.copy(mine.devices[number] / "store.db", folder / f"backup{number}")
    mine.stop(0, how=signal.SIGTERM)
    mine.start(0)
    stamp, = mine.stamp(0, "roof fall")
    until(lambda: time.sleep(1) or mine.records(0)["exposed"] == 0, "a far copy")
    time.sleep(8)
    far, = (number for number in mine.holders(stamp) if number not in FALL)
    other = next(one for one in earlier if far in mine.holders(one))
    mine.stop(far)
    if not CONTROL:
        mine.wipe(far)
        shutil.copy(folder / f"backup{far}", mine.devices[far] / "store.db")
    mine.start(far)
    time.sleep(WAIT_S)
    exposed = mine.records(0)["exposed"]
    assert mine.got(0, other.id)["clear"]
    clear = mine.got(0, stamp.id)["clear"]
    holders = mine.holders(stamp)
    mine.stop(*FALL)
    require(mine.holders(stamp) or not clear,
            f"{WAIT_S} s after far holder {far} lost it, `get` said clear={clear} and `status` exposed={exposed} of a "
            f"stamp that only {holders} had, and a fall on 20 took it")
