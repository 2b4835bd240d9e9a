"""A collector frees the devices of a mine with no gateway, and its disk is lost before it is backed up.

Right: some disk still has the stamp. With CONTROL=1 the mine has a gateway, whose archive is the second.
"""

import shutil
from pathlib import Path

from rig import Mine, archived, confirmed, require, status, text, until
from rig.archives import CONTROL


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0] if CONTROL else [])
    mine.settle()
    mine.stamp(2, "roof fall")
    if CONTROL:
        until(lambda: "roof fall" in archived(mine.archives[0]) and status(mine.devices[2])["backlog"] == 0,
              "the upload")
    text("collect", confirmed(folder / "laptop"), *mine.devices, "--key", mine.collector, "--free")
    shutil.rmtree(folder / "laptop")
    mine.stop()
    text("collect", folder / "all", *mine.devices, *mine.archives.values())
    require("roof fall" in archived(folder / "all"), "the stamp was freed on the word of one archive, and is lost")
