"""A gateway's archive is damaged, and collected. An older backup of it, at the same path, hides no stamp."""

import os
import shutil
import signal
from pathlib import Path

from rig import BUILD, Mine, archived, require, run, until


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
    mine.stop(1, 2, 3, 4)
    mine.stop(0, how=signal.SIGTERM)

    for file in (surface / "logs/3").iterdir():
        os.truncate(file, min(file.stat().st_size, 1000))
    assert run(BUILD / "bin/meshtime", "collect", archive, surface).returncode == 1
    assert "unread" in run(BUILD / "bin/meshtime", "audit", archive).stdout
    shutil.rmtree(surface)
    backup.rename(surface)
    run(BUILD / "bin/meshtime", "collect", archive, surface)
    require(set(archived(archive)) == {"shift begins", "roof fall"}, "the head of the damaged volume was not kept")
