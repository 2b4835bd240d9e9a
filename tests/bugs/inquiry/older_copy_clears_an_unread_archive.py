"""A gateway's archive is damaged, and collected. An older backup of it, at the same path, hides no stamp."""

import shutil
import signal
from pathlib import Path

from rig import BUILD, Mine, archived, require, run, until
from segments import cut_short


def case(folder: Path) -> None:
    mine, backup, archive = Mine(folder, 5, reach=4, gateways=[0]), folder / "backup", folder / "archive"
    surface = mine.archives[0]
    mine.settle()
    mine.stamp(3, "shift begins")
    until(lambda: "shift begins" in archived(surface), "the first stamp's upload")
    with mine.paused(0):
        shutil.copytree(surface, backup)
    mine.stamp(3, "roof fall")
    until(lambda: "roof fall" in archived(surface), "the second stamp's upload")
    noted = (surface / "reached").read_text()
    until(lambda: (surface / "reached").read_text() != noted, "the gateway's note")
    mine.stop(1, 2, 3, 4)
    mine.stop(0, how=signal.SIGTERM)

    cut_short(surface)
    assert run(BUILD / "bin/meshtime", "collect", archive, surface).returncode == 1
    assert "unread" in run(BUILD / "bin/meshtime", "audit", archive).stdout
    shutil.rmtree(surface)
    backup.rename(surface)
    run(BUILD / "bin/meshtime", "collect", archive, surface)
    require("ends before the rest" in run(BUILD / "bin/meshtime", "audit", archive).stdout, "the loss is hidden")
    require(set(archived(archive)) == {"shift begins", "roof fall"}, "the head of the damaged archive was not kept")
