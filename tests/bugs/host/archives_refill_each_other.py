"""A device is gone with all its copies. The two gateways lose their disks in turn, and its records survive."""

import shutil
from pathlib import Path

from rig import Mine, archived, eventually, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 4, gateways=[0, 1])
    mine.settle()
    labels = [f"event {number}" for number in range(100)]
    stamps = [mine.stamp(3, label)[0] for label in labels]
    for archive in mine.archives.values():
        until(lambda: set(labels) <= set(archived(archive)), "both archives")
    mine.stop()
    for gateway in (0, 1):
        mine.wipe(gateway)
    for gateway in (0, 1):
        shutil.rmtree(mine.archives[gateway])
        mine.start(*{0, 1} - set(mine.running))
        eventually(60, lambda: set(labels) <= set(archived(mine.archives[gateway])), "the archive is not refilled")
        mine.stop(1 - gateway)
    text("export", mine.archives[1], stamps[-1].id, "--out", folder / "record")
    text("verify", folder / "record", "--roster", mine.roster)
