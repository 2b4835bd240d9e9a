"""Both archives that have a stamp are destroyed, and its issuer stops calling it clear. Then the issuer restarts.
It has heard nothing new, so it must not call the stamp clear again.

With CONTROL=1 it does not restart.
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
    mine.stop(0, 1)
    for archive in mine.archives.values():
        shutil.rmtree(archive)
    until(lambda: time.sleep(2) or mine.records(ISSUER)["exposed"] > 0, "the issuer to miss the archives")
    assert not mine.got(ISSUER, stamp.id)["clear"]
    if not CONTROL:
        mine.stop(ISSUER)
        mine.start(ISSUER)
    time.sleep(2)
    clear, exposed = mine.got(ISSUER, stamp.id)["clear"], mine.records(ISSUER)["exposed"]
    require(not clear and exposed, f"with both archives destroyed, `get` says clear={clear}, and {exposed} are exposed")
