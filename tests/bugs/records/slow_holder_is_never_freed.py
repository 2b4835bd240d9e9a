"""`collect --free` visits a device with a long log. Its holder takes over a minute to check that log's links, as any
does for a few days' entries. It must erase its copies all the same.

To get there with few entries, the holder is given only a small share of a processor. With CONTROL=1 it is not.
"""

import os
import signal
import time
from pathlib import Path

import meshtime
from rig import require, text
from rig.sites import CONTROL, Site

ISSUER, HOLDER = 1, 0
ENTRIES = 20_000
RUNS_S, RESTS_S = 0.002, 0.3


def case(folder: Path) -> None:
    mine = Site(folder, 3, disks_mb=dict.fromkeys(range(3), 256))
    mine.settle()
    client = mine.client(ISSUER)
    for _ in range(ENTRIES):
        client.stamp(meshtime.Event.of(os.urandom(8)))
    lent = mine.records(HOLDER)["copy_bytes"]
    text("collect", folder / "archive", mine.devices[ISSUER], "--key", mine.collector, "--free")
    end = time.monotonic() + 70
    while time.monotonic() < end and not CONTROL:
        mine.running[HOLDER].send_signal(signal.SIGSTOP)
        time.sleep(RESTS_S)
        mine.running[HOLDER].send_signal(signal.SIGCONT)
        time.sleep(RUNS_S)
    time.sleep(45)
    left = mine.records(HOLDER)["copy_bytes"]
    require(left < lent / 2, f"the holder still has {left} of the {lent} bytes that were collected")
