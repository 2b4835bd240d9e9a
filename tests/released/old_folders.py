"""Gives the rig the folders of a sample."""

import shutil
from pathlib import Path

from rig import Mine


def reopen(old: Path, folder: Path, size: int, gateways: list[int]) -> Mine:
    """A stopped mine in `folder`, on the old one's disks."""
    folder.mkdir()
    mine = Mine(folder, size, reach=4, gateways=gateways)
    for made in list(folder.iterdir()):
        shutil.rmtree(made)
        (old / made.name).rename(made)
    return mine
