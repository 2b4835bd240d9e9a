"""One of two gateways loses its archive's disk, and is started again with no archive, to go on as a relay.
Only one archive has the stamp now, so it must stop being called clear.

With CONTROL=1 that gateway stays off.
"""

import shutil
import time
from pathlib import Path

from rig import require, until
from rig.sites import CONTROL, Site

ISSUER = 4


def case(folder: Path) -> None:
    mine = Site(folder, 7, reach=6, gateways=[0, 1])
    mine.settle()
    stamp, = mine.stamp(ISSUER, "roof fall")
    until(lambda: time.sleep(1) or mine.got(ISSUER, stamp.id)["clear"], "two archives")
    mine.stop(1)
    shutil.rmtree(mine.archives[1])
    del mine.settings[1]["gateway"]
    if not CONTROL:
        mine.start(1)
    time.sleep(130)
    said = [time.sleep(5) or mine.got(ISSUER, stamp.id)["clear"] for _ in range(10)]
    require(not any(said), f"over two minutes after an archive was destroyed, `get` says of clear: {said}")
