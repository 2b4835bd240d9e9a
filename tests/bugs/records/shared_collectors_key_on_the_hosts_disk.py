"""As gateways_share_a_collectors_key.py, with the holders and archives on this host's disk, however slow that is.

Each batch waits for their syncs. So the limit is on the time for which stamps are refused, and not on the whole.
"""

import itertools
import time
from pathlib import Path

import meshtime
from rig import Mine, require, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[0, 7], disks_mb={2: 1})
    for number, archive in mine.archives.items():
        mine.settings[number]["gateway"] = {"archive": str(archive), "collector_key": str(mine.collector / "key")}
    mine.settle()
    until(lambda: status(mine.devices[2])["gateway"] is not None, "a gateway")
    client, count, issued, refused_s = mine.client(2), itertools.count(), 0, 0.0
    while issued <= 6000:
        began = time.monotonic()
        events = [meshtime.Event.of(b"%d" % next(count), label="x" * 40) for _ in range(16)]
        stamps = sum(isinstance(outcome, meshtime.Stamp) for outcome in client.stamp_all(events))
        time.sleep(0.05)
        issued += stamps
        if stamps < len(events):
            refused_s += time.monotonic() - began
        require(refused_s < 110, "stamping has stopped")
