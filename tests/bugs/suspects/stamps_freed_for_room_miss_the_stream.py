"""A cut-off device is over half full of stamps that no gateway has. A visiting collector frees it, and its neighbours.
The cut then heals.

Right: they reach the gateway by themselves. They do reach an archive into which the collector's is collected.
"""

import os
from pathlib import Path

import meshtime
from rig import Mine, ask, fill, require, status, text
from rig.archives import uploaded
from rig.surface import ids_in


def case(folder: Path) -> None:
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
    said = ask("collect", folder / "laptop", *mine.devices[1:], "--key", mine.collector, "--free", code=1)
    assert said["freed_unsent"]
    mine.start(0)
    uploaded(mine, "later", 3)
    text("collect", folder / "all", mine.archives[0], folder / "laptop")
    assert issued <= ids_in(folder / "all")
    require(issued <= ids_in(mine.archives[0]), "stamps that were freed for room reach no gateway")
