"""A keyed stamp with no capture is issued, and its device and both holders then lose their disks. The client, which
missed the answer, tries again.

Right: `timeline` gives the event its first time, or a caution. With CONTROL=1 the holders keep their disks.
"""

from pathlib import Path

from rig import require, text
from rig.hosts import CONTROL, Site, timeline

SENSOR = 7


def case(folder: Path) -> None:
    mine = Site(folder, 8, reach=7, voters=range(4))
    mine.cut([SENSOR], range(5))
    mine.settle()
    first, = mine.stamp(SENSOR, "shot", keyed=True)
    lost = (SENSOR,) if CONTROL else (5, 6, SENSOR)
    mine.stop(*lost)
    for number in lost:
        mine.wipe(number)
    mine.start(*lost)
    mine.settle()
    mine.stamp(SENSOR, "shot", keyed=True)
    text("collect", folder / "archive", mine.devices[SENSOR], "--key", mine.collector)
    row, = timeline(folder / "archive")
    require(row["id"] == first.id or row["caution"], "the event has the time of its retry, with no caution")
