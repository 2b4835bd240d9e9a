"""Nothing fails. One device stamps once, and another goes on stamping.

Right: the timeline of the gateway's archive never says that the first may have stopped.
"""

import time
from pathlib import Path

from rig import require
from rig.hosts import Site, timeline


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4, gateways=[0])
    mine.settle()
    mine.stamp(3, "sound")
    for _ in range(30):
        mine.stamp(1, "later")
        time.sleep(2)
        cautions = {row["caution"] for row in timeline(mine.archives[0])}
        require(not any("may have stopped" in each for each in cautions), f"a sound stamp is cautioned: {cautions}")
