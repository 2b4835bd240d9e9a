"""A surveyed tunnel of 28 has two gateways near a sensor, on a cable. Each keeps its archive in the default place,
which is its own folder. A fall on 20 adjacent devices takes the sensor and both gateways.

Right: after 60 s a stamp "survives a fall on 20 adjacent devices, and the mine says whenever it would not"
(docs/overview.md). With CONTROL=1 there is only one gateway.
"""

import shutil
import time
from pathlib import Path

from rig import require, until
from rig.hosts import CONTROL, Site, say

SIZE, SENSOR, FALL = 28, 2, range(20)
GATEWAYS = [0] if CONTROL else [0, 9]
CLEAR_WITHIN_S = 60


def case(folder: Path) -> None:
    mine = Site(folder, SIZE, gateways=GATEWAYS)
    for number in GATEWAYS:
        del mine.settings[number]["gateway"]["archive"]
    mine.survey()
    mine.settle()
    until(lambda: mine.client(SENSOR).wait_delivered(mine.stamp(SENSOR, "warm-up")[0].id), "a way to a gateway")
    assert all((mine.devices[number] / "archive").is_dir() for number in GATEWAYS)
    stamp, = mine.stamp(SENSOR, "tremor")
    time.sleep(CLEAR_WITHIN_S + 5)
    clear, exposed = mine.clear(SENSOR, stamp), sum(mine.records(number)["exposed"] for number in mine.running)
    holders = mine.holders(stamp)
    say("clear:", clear, "; exposed:", exposed, "; copies at", holders)
    mine.stop(*FALL)
    for number in FALL:
        shutil.rmtree(mine.devices[number])
    require(mine.holders(stamp) or (exposed and not clear),
            f"`get` said clear={clear} and all devices {exposed} exposed of a stamp that lay only on {holders} and on "
            f"the disks of gateways {GATEWAYS}, and a fall on 20 took it")
