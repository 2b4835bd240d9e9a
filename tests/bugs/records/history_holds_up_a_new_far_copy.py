"""One of two archives fails, so all that a device ever sent there is owed a far copy. A new stamp must not wait
behind that history: it is clear within a minute.

With CONTROL=1 the device has no history.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import must, require, status, until, within
from rig.sites import CONTROL, Site

DEVICES, ISSUER = 26, 3
HISTORY = 0 if CONTROL else 300_000


def case(folder: Path) -> None:
    mine = Site(folder, DEVICES, gateways=[0, 1])
    must("mount", "-t", "tmpfs", "tmpfs", mine.archives[1].parent)
    mine.survey()
    mine.install(*range(DEVICES))
    mine.settle()
    client = mine.client(ISSUER)
    for _ in range(HISTORY // 500):
        client.stamp_all([meshtime.Event.of(os.urandom(256), carry=True) for _ in range(500)])
    until(lambda: time.sleep(2) or not (mine.records(ISSUER)["exposed"] or status(mine.devices[ISSUER])["backlog"]),
          "the upload")
    must("umount", "--lazy", mine.archives[1].parent)
    time.sleep(30)
    stamp, = mine.stamp(ISSUER, "roof fall")
    is_clear = within(60, lambda: time.sleep(2) or mine.got(ISSUER, stamp.id)["clear"])
    require(is_clear, f"after a minute a new stamp is only on {mine.holders(stamp)} and in one archive, behind "
                      f"{mine.records(ISSUER)['exposed']} older entries")
