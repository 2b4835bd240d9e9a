"""A battery device stamps 150 keyed readings, and starts again on an empty disk. Every neighbour runs, and is in reach.

Its program asks again for some of them. Right: a retry whose first try is "with a neighbour in reach" gets
"the same record" (docs/retries.md). With CONTROL=1 the device keeps its disk.
"""

import os
import time
from pathlib import Path

import meshtime
from rig import require

from rig.sleepers import SEED, sleepers

DEVICE = 5


def case(folder: Path) -> None:
    with sleepers(folder, 11, SEED) as mine:
        client = mine.client(DEVICE)
        assert client.wait(1000, 200, group=True)
        events = [meshtime.Event.of(b"%d" % number, retry_key=f"reading {number}") for number in range(150)]
        firsts = [time.sleep(0.2) or client.stamp(event) for event in events]
        assert all(stamp.copies == 3 for stamp in firsts)
        mine.stop(DEVICE)
        if not os.environ.get("CONTROL"):
            mine.wipe(DEVICE)
        mine.start(DEVICE)
        retried = range(4, 150, 5)
        seconds = client.stamp_all([events[number] for number in retried], timeout_s=60)
        again = [number for number, stamp in zip(retried, seconds)
                 if isinstance(stamp, meshtime.Stamp) and stamp.id != firsts[number].id]
        unmarked = [number for number, stamp in zip(retried, seconds)
                    if isinstance(stamp, meshtime.Stamp) and number in again and not stamp.may_be_retry]
        require(not unmarked, f"second stamps are not marked as possible retries: readings {unmarked}")
        require(not again, f"{len(again)} of {len(retried)} retries got a second stamp: readings {again}")
