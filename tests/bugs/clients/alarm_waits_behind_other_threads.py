"""128 threads each stamp a reading through one client, just as the neighbours fall silent. Another raises an alarm.

An alarm is signed at once, whatever waits for copies, so after 5 s it must not come back as never sent.
With CONTROL=1 the alarm has a client of its own.
"""

import os
import threading
import time
from pathlib import Path

import meshtime
from rig import Mine, archived, eventually, require


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settle()
    shared = mine.client(3)
    mine.cut([3], [0, 1, 2, 4])
    readers = [threading.Thread(target=shared.stamp_all, args=([meshtime.Event.of(b"CH4 0.1%")],)) for _ in range(128)]
    for reader in readers:
        reader.start()
    time.sleep(1)
    client = mine.client(3) if os.environ.get("CONTROL") == "1" else shared
    outcome = client.stamp_all([meshtime.Event.of(b"CH4 2.1%", label="gas alarm", urgent=True)], timeout_s=5)[0]
    mine.heal()
    for reader in readers:
        reader.join()
    require(not isinstance(outcome, meshtime.Unreachable), f"the alarm was never sent: {outcome}")
    eventually(120, lambda: "gas alarm" in archived(mine.archives[0]), "the alarm is in no archive")
