"""A holder is off while `collect --free` moves a stamp into the gateway's archive. The gateway restarts a few times,
as one with a failing disk does, and then gets an empty archive. The holder comes back with the last copy, and must
not erase it.

With CONTROL=1 the gateway restarts only for its new disk.
"""

import shutil
import time
from pathlib import Path

from rig import BUILD, archived, confirmed, require, run, status, text, until, within
from rig.sites import CONTROL, Site

ISSUER = 3
RESTARTS = 0 if CONTROL else 5


def case(folder: Path) -> None:
    mine = Site(folder, 6, reach=5, gateways=[0])
    archive = mine.archives[0]
    mine.settle()
    stamp, = mine.stamp(ISSUER, "roof fall")
    assert stamp.copies == 3 and mine.client(ISSUER).wait_delivered(stamp.id, 120)
    holder = next(one for one in mine.holders(stamp) if one not in (0, ISSUER))
    mine.stop(holder)
    text("collect", confirmed(archive), mine.devices[ISSUER], "--key", mine.collector, "--free")
    until(lambda: time.sleep(1) or not mine.holders(stamp), "the others to erase it")
    for _ in range(RESTARTS):
        mine.stop(0)
        mine.start(0)
        time.sleep(22)
    mine.stop(0)
    shutil.rmtree(archive)
    mine.start(0)
    knows = within(50, lambda: time.sleep(1) or status(mine.devices[ISSUER])["unrefillable"] == 1)
    print(f"after 50 s the issuer knows of the loss: {knows}")
    mine.start(holder)
    within(100, lambda: time.sleep(3) or "roof fall" in archived(archive) or not mine.holders(stamp))
    time.sleep(5)
    mine.stop()
    run(BUILD / "bin/meshtime", "collect", folder / "after", archive, *mine.devices, "--roster", mine.roster)
    require("roof fall" in archived(folder / "after"),
            f"device {holder} came back with the last copy, and erased it: the stamp is on no disk and in no archive")
