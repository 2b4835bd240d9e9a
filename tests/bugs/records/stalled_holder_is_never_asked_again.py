"""A sensor's stamps wait for a gateway that is out. One of its two holders is destroyed, and the sensor starts on an
empty disk while a sync of the other holder's disk hangs. That passes after a minute, and the gateway comes back.

The holder is sound and in reach, so the sensor must get its stamps back, and they must reach the archive.
With CONTROL=1 no sync hangs. With DISK=dead the holder's disk gives errors for that minute instead.
"""

import os
import time
from pathlib import Path

import meshtime
from _slow import SlowMine
from rig import Mine, archived, require, status, until, within
from rig.fleet import CONTROL
from rig.sites import Site

SENSOR = 5
WAIT_S = int(os.environ.get("WAIT_S", 200))


def has(mine: Mine, number: int, stamp: meshtime.Stamp) -> bool:
    try:
        return mine.client(number).get(stamp.id).record == stamp.record
    except meshtime.Error:
        return False


def case(folder: Path) -> None:
    dies = os.environ.get("DISK") == "dead"
    mine = Site(folder, 8, gateways=[0], mortal=range(8)) if dies else SlowMine(folder, 8, gateways=[0])
    mine.settle()
    until(lambda: mine.stamp(SENSOR, "before")[0].copies == 3, "two holders")
    until(lambda: time.sleep(2) or "before" in archived(mine.archives[0]), "a working gateway")
    mine.stop(0)
    stamp, = mine.stamp(SENSOR, "roof fall", keyed=True)
    *lost, holder = (number for number in mine.running if number != SENSOR and has(mine, number, stamp))
    mine.stop(SENSOR, *lost)
    mine.wipe(SENSOR)
    if not CONTROL:
        mine.kill_disk(holder) if isinstance(mine, Site) else mine.set_sync_ms(holder, 900_000)
    mine.client(holder).stamp_all([meshtime.Event.of(b"a write")], timeout_s=2)
    time.sleep(40)
    mine.start(SENSOR)
    time.sleep(20)
    (folder / f"dead{holder}").unlink(missing_ok=True) if isinstance(mine, Site) else mine.set_sync_ms(holder, 0)
    mine.start(0)
    until(lambda: has(mine, holder, stamp), "the holder's disk")
    is_archived = within(WAIT_S, lambda: time.sleep(3) or "roof fall" in archived(mine.archives[0]))
    is_back = within(WAIT_S, lambda: time.sleep(3) or has(mine, SENSOR, stamp))
    exposed = sum(status(mine.devices[number])["records"]["exposed"] for number in mine.running)
    retry, = mine.stamp(SENSOR, "roof fall", keyed=True)
    require(is_archived and is_back and retry.id == stamp.id,
            f"{WAIT_S} s after its holder mended, the stamp is archived: {is_archived}, and back on its issuer: "
            f"{is_back}. {exposed} are reported as exposed. A retry of {stamp.id} gets {retry.id}")
