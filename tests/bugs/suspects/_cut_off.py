"""A mine whose gateway is off, and whose devices are over half full of stamps that it has yet to take."""

import os
from pathlib import Path

import meshtime
from rig import Mine, fill, status


def short_of_room(folder: Path) -> tuple[Mine, set[str]]:
    """With the ids of those stamps."""
    mine = Mine(folder, 4, gateways=[0], disks_mb=dict.fromkeys(range(1, 4), 64))
    mine.settle()
    mine.stop(0)
    issued: set[str] = set()
    while status(mine.devices[3])["records"]["own_bytes"] < 3_000_000:
        readings = [meshtime.Event.of(os.urandom(256), carry=True) for _ in range(200)]
        issued |= {each.id for each in mine.client(3).stamp_all(readings) if isinstance(each, meshtime.Stamp)}
    for device in mine.devices[1:]:
        filler = fill(device)
        os.truncate(filler, filler.stat().st_size - 1_500_000)
    return mine, issued
