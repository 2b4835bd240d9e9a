"""A holder's disk hangs while `collect --free` moves a stamp into the gateway's archive. That archive is then lost, and
the issuer's `status` says that the stamp is gone. The disk goes on, with the last copy. The holder must not erase that
on the collector's old word, which has waited for the disk.

With CONTROL=1 the holder's daemon restarts before its disk goes on.
"""

import contextlib
import shutil
import time
from pathlib import Path

import meshtime
from _slow import SlowMine
from rig import BUILD, archived, confirmed, require, run, status, text, until, within
from rig.sites import CONTROL, Site

ISSUER = 3


class SlowSite(SlowMine, Site):
    pass


def case(folder: Path) -> None:
    mine = SlowSite(folder, 5, reach=4, gateways=[0])
    archive = mine.archives[0]
    mine.settle()
    stamp, = mine.stamp(ISSUER, "roof fall")
    assert stamp.copies == 3 and mine.client(ISSUER).wait_delivered(stamp.id, 120)
    holder = next(one for one in mine.holders(stamp) if one not in (0, ISSUER))
    mine.set_sync_ms(holder, 900_000)
    with contextlib.suppress(meshtime.Error):  # So that a sync is under way.
        mine.client(holder).stamp(meshtime.Event.of(b"reading"), timeout_s=0.3)
    daemon = mine.running.pop(holder)
    text("collect", confirmed(archive), mine.devices[ISSUER], "--key", mine.collector, "--free")
    until(lambda: time.sleep(1) or not mine.holders(stamp), "the others to erase it")
    time.sleep(20)
    mine.stop(0)
    shutil.rmtree(archive)
    mine.start(0)
    until(lambda: time.sleep(1) or status(mine.devices[ISSUER])["unrefillable"] == 1, "the issuer to know of the loss")
    time.sleep(5)
    mine.running[holder] = daemon
    if CONTROL:
        mine.stop(holder)
    mine.set_sync_ms(holder, 0)
    mine.start()
    within(150, lambda: time.sleep(3) or "roof fall" in archived(archive) or not mine.holders(stamp))
    time.sleep(5)
    mine.stop()
    run(BUILD / "bin/meshtime", "collect", folder / "after", archive, *mine.devices, "--roster", mine.roster)
    require("roof fall" in archived(folder / "after"),
            f"device {holder}'s disk went on with the last copy, and it was erased: the stamp is nowhere")
