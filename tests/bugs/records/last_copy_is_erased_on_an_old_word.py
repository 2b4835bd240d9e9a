"""A holder is switched off while `collect --free` moves a stamp into the gateway's archive. That archive is then lost,
and the issuer's `status` says that the stamp is gone. The holder comes back with the last copy. It must not erase that
on the collector's old word, and the stamp must reach the new archive.

With CONTROL=1 the issuer is switched off before the holder comes back, so nobody passes that word on.
"""

import shutil
import time
from pathlib import Path

from rig import BUILD, archived, confirmed, require, run, status, text, until, within
from rig.sites import CONTROL, Site

ISSUER = 3


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4, gateways=[0])
    archive = mine.archives[0]
    mine.settle()
    stamp, = mine.stamp(ISSUER, "roof fall")
    assert stamp.copies == 3 and mine.client(ISSUER).wait_delivered(stamp.id, 120)
    holder = next(one for one in mine.holders(stamp) if one not in (0, ISSUER))
    mine.stop(holder)
    text("collect", confirmed(archive), mine.devices[ISSUER], "--key", mine.collector, "--free")
    until(lambda: time.sleep(1) or not mine.holders(stamp), "the others to erase it")
    mine.stop(0)
    shutil.rmtree(archive)
    mine.start(0)
    until(lambda: time.sleep(1) or status(mine.devices[ISSUER])["unrefillable"] == 1, "the issuer to know of the loss")
    if CONTROL:
        mine.stop(ISSUER)
    run(BUILD / "bin/meshtime", "collect", folder / "before", mine.devices[holder], "--roster", mine.roster)
    assert "roof fall" in archived(folder / "before")
    mine.start(holder)
    within(150, lambda: time.sleep(3) or "roof fall" in archived(archive) or not mine.holders(stamp))
    time.sleep(5)
    mine.stop()
    run(BUILD / "bin/meshtime", "collect", folder / "after", archive, *mine.devices, "--roster", mine.roster)
    require("roof fall" in archived(folder / "after"),
            f"device {holder} came back with the last copy, and erased it: the stamp is on no disk and in no archive")
