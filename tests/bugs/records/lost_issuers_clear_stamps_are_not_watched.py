"""A surveyed tunnel of 28 has no gateway in reach. A stamp gets clear, and later its sensor alone is destroyed.

The far copy was a fall away from the sensor, but is not from its two holders. Right: a stamp "survives a fall on 20
adjacent devices, and the mine says whenever it would not" (docs/overview.md).

With CONTROL=1 the sensor is destroyed before it has told its holders that the stamp is clear.
"""

import time
from pathlib import Path

import meshtime
from rig import require, until, within
from rig.hosts import CONTROL, Site, say

SIZE, SENSOR, FALL = 28, 0, 20
# Holders take 40 s to miss an issuer, and a stamp has 60 s to get clear.
PATIENCE_S = 100


def case(folder: Path) -> None:
    mine = Site(folder, SIZE)
    mine.survey()
    mine.settle()

    def cleared(label: str) -> meshtime.Stamp:
        stamp, = mine.stamp(SENSOR, label)
        until(lambda: time.sleep(1) or mine.clear(SENSOR, stamp), "a far copy")
        return stamp

    def lies_in_one_fall() -> bool:
        holders = mine.holders(stamp, but=SENSOR)
        return holders[-1] - holders[0] < FALL

    def exposed() -> int:
        return sum(mine.records(number)["exposed"] for number in mine.running)

    for _ in range(5):
        stamp = cleared("tremor")
        if lies_in_one_fall():
            break
    if not CONTROL:
        cleared("the next tremor")  # Its entry tells the holders, as a checkpoint would within a minute.
    say("clear, at", mine.holders(stamp))
    mine.stop(SENSOR)
    mine.wipe(SENSOR)
    within(PATIENCE_S, lambda: time.sleep(2) or not lies_in_one_fall())
    holders, reported = mine.holders(stamp), exposed()
    say("with the sensor gone, at", holders, "; exposed:", reported)
    mine.stop(*range(holders[0], holders[0] + FALL))
    require(mine.holders(stamp) or reported,
            f"{PATIENCE_S} s after its sensor was destroyed, a stamp lay only on {holders}, no device reported "
            f"anything as exposed, and a fall on {FALL} took it")
