"""What root adds to a gateway's archive stays open to the gateway, which runs as a user of its own."""

import os
from pathlib import Path

from rig import Mine, must, require, text

SERVICE_USER = 65534


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(1)
    mine.stamp(1, "roof fall")
    mine.stop()
    home = folder / "home"
    home.mkdir()
    os.chown(home, SERVICE_USER, SERVICE_USER)
    (home / "archive").mkdir()
    os.chown(home / "archive", SERVICE_USER, SERVICE_USER)
    text("collect", home / "archive", mine.devices[1])
    closed = must("find", home, "!", "-uid", SERVICE_USER)
    require(not closed, f"these are root's: {closed}")
    text("roster", "init", "--mine", home / "mine")
    require((home / "mine/authority.key").stat().st_uid == 0, "root gives its new keys away")
