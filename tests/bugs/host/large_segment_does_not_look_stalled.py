"""A gateway takes a minute to read one segment through. It goes on archiving, and does not call its disk stalled."""

import os
import signal
import time
from pathlib import Path

from rig import SOURCE, Mine, archived, eventually, must, require, status, text, until
from segments import Item, forge


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0])
    archive = mine.archives[0]
    mine.settle()
    mine.stamp(3, "rockfall")
    until(lambda: "rockfall" in archived(archive), "the upload")
    mine.stop(0, how=signal.SIGTERM)
    forge(archive, lambda items: items + [Item(b"Z" + each.to_bytes(17, "big"), os.urandom(4000))
                                          for each in range(1300)])
    text("segments", "mend", archive)
    must("cc", "-shared", "-fPIC", SOURCE / "tests/inquiry/slow_segments.c", "-o", folder / "slow.so")
    mine.launch(0, "env", f"LD_PRELOAD={folder}/slow.so")
    mine.stamp(3, "first")
    eventually(50, lambda: "first" in archived(archive), "nothing is archived after the start")
    began = time.monotonic()
    while (label := time.monotonic() - began) < 45:
        mine.stamp(3, str(label))
        eventually(25, lambda: str(label) in archived(archive), "archiving has paused")
    require("stalled" not in mine.log(0) + str(status(mine.devices[0])["warnings"]), "its disk is called stalled")
