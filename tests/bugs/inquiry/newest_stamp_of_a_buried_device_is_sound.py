"""In a quiet mine a device stamps, and a fall takes it at once. The gateway, its neighbour, loses it.

Right: the timeline of that gateway's archive gives the stamp a caution, though nobody has stamped since.
"""

import time
from pathlib import Path

from rig import eventually, until
from rig.hosts import Site, timeline


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4, gateways=[0])
    mine.settle()
    mine.stamp(3, "last words")
    until(lambda: bool(timeline(mine.archives[0])), "the stamp")
    mine.stop(3)
    until(lambda: "(post-3) has gone silent" in mine.log(0), "its silence")

    def is_cautioned() -> bool:
        time.sleep(1)
        return any(row["caution"] for row in timeline(mine.archives[0]))

    eventually(40, is_cautioned, "a buried device's last stamp has no caution")
