"""The last holder of a stamp cannot be collected. A reading of the empty disk that replaces its own hides nothing."""

import shutil
import signal
from pathlib import Path

from _tails import is_named
from rig import BUILD, Mine, archived, require, run, text
from segments import refusing


def case(folder: Path) -> None:
    mine, archive, old_disk = Mine(folder, 3), folder / "archive", folder / "old disk"
    mine.settle()
    mine.stamp(1, "shift begins")
    text("collect", archive, *mine.devices, "--key", mine.collector)
    assert (stamp := mine.stamp(1, "roof fall")[0]).copies == 3
    mine.stop()
    shutil.copytree(mine.devices[2], old_disk, ignore=lambda _, names: [each for each in names if "store" not in each])
    with refusing(archive):
        text("collect", archive, mine.devices[2], code=1)
    mine.wipe(2)
    mine.start(2)
    mine.stamp(2, "new disk")
    mine.stop(2, how=signal.SIGTERM)
    text("collect", archive, mine.devices[2])
    assert "roof fall" not in archived(archive)
    require(is_named(archive, stamp.id), "the old disk was never read, and its stamp is in no gap or tail")
    text("collect", archive, old_disk)
    require(run(BUILD / "bin/meshtime", "audit", archive).returncode == 0, "the old disk clears nothing")
