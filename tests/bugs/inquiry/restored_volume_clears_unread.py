"""A gateway's archive loses a stamp, and `collect` names that. An older backup of its logs does not hide it.

`HOW=none` is the control.
"""

import os
import shutil
from pathlib import Path

from rig import BUILD, Mine, archived, must, require, run, text, until
from segments import cut_short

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
    noted = (surface / "reached").read_text()
    until(lambda: (surface / "reached").read_text() != noted, "the gateway's note")
    mine.stop()
    cut_short(surface)
    text("collect", archive, surface, code=1)
    assert "unread" in text("audit", archive)
    shutil.rmtree(archive)
    if HOW == "restore":
        must("cp", "-r", backup / "segments", surface)
    done = run(BUILD / "bin/meshtime", "collect", archive, surface)
    require(done.returncode == 1 and "roof fall" in archived(archive), f"an older copy hid the loss: {done}")
    require("ends before the rest" in run(BUILD / "bin/meshtime", "audit", archive).stdout, "the loss is hidden")
