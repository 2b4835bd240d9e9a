"""The disk of a mirror's archive is full, and the operator runs `segments retire` to another disk, which has room.

That is the manual's way to free space, so it must free some. With CONTROL=1 the disk is not full.
"""

import os
from pathlib import Path

from rig import BUILD, Mine, archived, ask, confirmed, fill, must, require, run, status, text, until

COMMAND = BUILD / "bin/meshtime"
CONTROL = os.environ.get("CONTROL") == "1"
GATEWAY = "127.0.2.1"


def surface_mine(folder: Path, **gateway: object) -> Mine:
    """Four synchronized devices. The first is a gateway that serves mirrors."""
    mine = Mine(folder, 4, gateways=[0])
    mine.settings[0]["gateway"] |= {"listen": GATEWAY, **gateway}
    mine.settle()
    return mine


def upload(mine: Mine, label: str, device: int = 2) -> None:
    mine.stamp(device, label)
    until(lambda: label in archived(mine.archives[0]) and status(mine.devices[device])["backlog"] == 0, "the upload")


def mirror_words(mine: Mine, archive: Path) -> list[str]:
    return [*map(str, (COMMAND, "--json", "mirror", archive, "--key", mine.collector, "--gateway", GATEWAY))]


def case(folder: Path) -> None:
    mine, disk = surface_mine(folder), folder / "disk"
    archive = disk / "archive"
    disk.mkdir()
    must("mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", disk)
    for day in range(2):
        mine.stamp(2, *(f"reading {day} {each}" for each in range(300)))
        upload(mine, f"day {day}")
        until(lambda: run(*mirror_words(mine, archive)).returncode == 0, "the mirror")
        text("segments", "mend", archive)
    if not CONTROL:
        fill(disk)
    tries = [run(COMMAND, "segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
             for _ in range(2)]
    states = [each["state"] for each in ask("segments", "list", archive)["segments"]]
    require("retired" in states,
            f"a full disk cannot be freed: exit {tries[-1].returncode}, {tries[-1].stderr.strip()}")
