"""A surveyed tunnel of 30 has one gateway. A sensor near it raises an alarm, stamps again once that is delivered, and
is destroyed. Three minutes later a fall takes 20 devices, with that gateway and its archive.

Right: the alarm survives, or some device said that it was exposed. With FAR=1 there is a second gateway at the far end,
with no cable to the first. With CONTROL=1 the sensor lives until the fall.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import archived, require
from rig.hosts import CONTROL, Site, say

SIZE, SENSOR = 30, 4
FAR = [SIZE - 1] if os.environ.get("FAR") == "1" else []
WAIT_S = int(os.environ.get("WAIT_S", 180))


def case(folder: Path) -> None:
    mine = Site(folder, SIZE, gateways=[0, *FAR])
    for number, archive in mine.archives.items():
        mine.settings[number]["gateway"] = {"archive": str(archive)}
    mine.survey()
    mine.settle()
    for _ in range(4):
        mine.stamp(SENSOR, "reading")
        time.sleep(10)
    stamp = mine.client(SENSOR).stamp(meshtime.Event.of(b"", label="tremor", urgent=True))
    assert stamp.copies == 3 and mine.client(SENSOR).wait_delivered(stamp.id)
    later, = mine.stamp(SENSOR, "roof fall")
    if not CONTROL:
        mine.stop(SENSOR)
    say("copies at first:", mine.holders(stamp))
    time.sleep(WAIT_S)
    holders, exposed = mine.holders(stamp), sum(mine.records(number)["exposed"] for number in mine.running)
    say("copies of the first at", holders, "and of the second at", mine.holders(later), "; findings:",
        [each["kind"] for each in mine.view(0)["findings"]])
    mine.stop(*(number for number in range(20) if number in mine.running))
    require(exposed or mine.holders(stamp) or any("tremor" in archived(mine.archives[far]) for far in FAR),
            f"a fall took an alarm that was {WAIT_S} s old. It lay on {holders} and in the archive of 0, and no device "
            "reported anything as exposed")
