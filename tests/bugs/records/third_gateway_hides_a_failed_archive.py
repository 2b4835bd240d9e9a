"""A mine has four gateways. One of the two archives that have a stamp is destroyed, and its gateway runs on and says
so. The stamp must get to another archive or a far holder, or stop being called clear.

With CONTROL=1 the mine has only those two gateways.
"""

import time
from pathlib import Path

from rig import archived, must, require, status, until, within
from rig.sites import CONTROL, Site

DEVICES = 30
GATEWAYS = [0, 23] if CONTROL else [0, 23, 26, 29]
ISSUER = 3
WAIT_S = 100


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, gateways=GATEWAYS)
    for archive in mine.archives.values():
        must("mount", "-t", "tmpfs", "tmpfs", archive.parent)
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    time.sleep(50)
    stamp, = mine.stamp(ISSUER, "roof fall")

    def archives() -> list[int]:
        return [gateway for gateway in GATEWAYS if "roof fall" in archived(mine.archives[gateway])]

    def has_failed() -> bool:
        time.sleep(1)  # Questions are rationed.
        return not status(mine.devices[second], "mine")["archiving"]

    def is_true() -> bool:
        time.sleep(10)
        return len(archives()) > 1 or max(mine.holders(stamp)) >= 20 or not mine.got(ISSUER, stamp.id)["clear"]

    until(lambda: mine.got(ISSUER, stamp.id)["clear"] and len(archives()) > 1, "two archives")
    _, second = archives()
    assert max(mine.holders(stamp)) < 20
    must("umount", "--lazy", mine.archives[second].parent)
    until(has_failed, "its gateway to say so")
    require(within(WAIT_S, is_true),
            f"{WAIT_S} s after an archive was destroyed, a stamp that only {mine.holders(stamp)} and the archive of "
            f"{archives()} have is still clear, and `status` says {mine.records(ISSUER)['exposed']} exposed")
