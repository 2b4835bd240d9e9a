"""Devices that are over half full are freed by a visiting collector, while their gateway is cut off. The cut then
heals.

Right: their stamps reach the mirror, or `collect`, `mirror` or `mine` fails meanwhile. With CONTROL=1 they have room.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import confirmed, fill, require, status, until
from rig.hosts import CABLE, CONTROL, Site, command, events, say


def case(folder: Path) -> None:
    mine, archive = Site(folder, 6, reach=5, gateways=[0], disks_mb=dict.fromkeys(range(1, 6), 64)), folder / "srv"
    mine.settings[0]["gateway"]["listen"] = CABLE
    mine.settle()
    sensor = mine.client(3)
    while mine.records(3)["own_bytes"] < 3_000_000:
        sensor.stamp_all([meshtime.Event.of(os.urandom(256), carry=True) for _ in range(200)])
    until(lambda: time.sleep(1) or status(mine.devices[3])["backlog"] == 0, "the upload")
    if not CONTROL:
        filler = fill(mine.devices[3])
        os.truncate(filler, filler.stat().st_size - 2_000_000)
    mine.cut([0], range(1, 6))
    time.sleep(15)
    issued = {stamp.id for stamp in mine.stamp(3, *(f"reading {number}" for number in range(20)))}
    issued.add(sensor.stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True)).id)
    time.sleep(30)
    freed = command("collect", confirmed(folder / "laptop"), mine.devices[3], "--key", mine.collector, "--free")
    say(freed.returncode, freed.stdout, freed.stderr)
    time.sleep(10)
    mine.heal()
    mine.stamp(3, "later")
    time.sleep(130)
    mirrored = command("mirror", archive, "--key", mine.collector, "--gateway", CABLE)
    missing, view = issued - {line["id"] for line in events(archive)}, mine.view(0)
    say(command("audit", archive).stdout[:700])
    require(not missing or freed.returncode or mirrored.returncode or not view["healthy"],
            f"`events` lacks {len(missing)} of {len(issued)} stamps. `collect` and `mirror` exit 0, and `mine` says "
            f"{view['verdict']}, with {len(view['alarms'])} alarms")
