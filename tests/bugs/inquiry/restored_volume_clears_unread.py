"""A gateway's volume loses a stamp, and `collect` names it. Its head outlasts that, and an older backup.

`HOW=none` is the control.
"""

import os
import shutil
import time
from pathlib import Path

from rig import BUILD, Mine, archived, must, require, run, text, until

HOW = os.environ.get("HOW", "restore")


def case(folder: Path) -> None:
    mine, backup, archive = Mine(folder, 5, reach=4, gateways=[0]), folder / "backup", folder / "archive"
    surface = mine.archives[0]
    mine.settle()
    mine.stamp(3, "shift begins")
    until(lambda: "shift begins" in archived(surface), "the first stamp's upload")
    with mine.paused(0):
        shutil.copytree(surface, backup)
    mine.cut([0], [1, 2])
    mine.cut([3], [1, 2])
    mine.stamp(3, "roof fall")
    until(lambda: "roof fall" in archived(surface), "the second stamp's upload")
    mine.stop(1, 2, 3, 4)
    time.sleep(2)
    for file in (surface / "logs/3").iterdir():
        os.truncate(file, min(file.stat().st_size, 1000))
    text("collect", archive, surface, code=1)
    assert "unread" in text("audit", archive)
    shutil.rmtree(archive)
    if HOW == "restore":
        must("cp", "-r", backup / "logs/3", surface / "logs")
    done = run(BUILD / "bin/meshtime", "collect", archive, surface)
    require(done.returncode == 1 and "roof fall" in archived(archive), f"an older copy hid the loss: {done}")
