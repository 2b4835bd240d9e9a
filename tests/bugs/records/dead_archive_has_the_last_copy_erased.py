"""A holder is switched off while `collect --free` moves a stamp into the gateway's archive. The gateway's host then
dies with that archive. Minutes later the holder comes back with the last copy, before the gateway is replaced.

"Nothing is erased on the strength of a copy that may no longer exist", and "holders are not told of a collector's copy
once a gateway has lost those entries". With CONTROL=1 the new gateway is up before the holder.
"""

import shutil
import time
from pathlib import Path

from rig import BUILD, archived, confirmed, require, run, text, until, within
from rig.sites import CONTROL, Site

ISSUER = 3
DEAD_S = 150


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
    time.sleep(20)
    mine.stop(0)
    shutil.rmtree(archive)
    if CONTROL:
        mine.start(0)
    time.sleep(DEAD_S)
    run(BUILD / "bin/meshtime", "collect", folder / "before", mine.devices[holder], "--roster", mine.roster)
    assert "roof fall" in archived(folder / "before")
    mine.start(holder)
    time.sleep(40)
    mine.start()
    within(150, lambda: time.sleep(3) or "roof fall" in archived(archive) or not mine.holders(stamp))
    time.sleep(5)
    mine.stop()
    run(BUILD / "bin/meshtime", "collect", folder / "after", archive, *mine.devices, "--roster", mine.roster)
    require("roof fall" in archived(folder / "after"),
            f"device {holder} erased the last copy {DEAD_S} s after the gateway died: the stamp is nowhere")
