"""One of two gateways loses its archive's disk, and is started again with none in its settings.
It begins an empty one in its own folder. The stamp must not be called clear until that has it too.

With CONTROL=1 that gateway stays off.
"""

import shutil
import time
from pathlib import Path

from rig import archived, require, until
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
    new = mine.devices[1] / "archive"

    def is_wrongly_clear() -> bool:
        time.sleep(5)
        return bool(mine.got(ISSUER, stamp.id)["clear"]) and not (new.exists() and "roof fall" in archived(new))

    said = [is_wrongly_clear() for _ in range(10)]
    require(not any(said), f"over two minutes after an archive was destroyed, `get` is wrong about clear: {said}")
