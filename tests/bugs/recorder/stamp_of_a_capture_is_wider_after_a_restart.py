"""A member of the datum takes readings for 5 s. Its daemon then restarts, with no reboot, and stamps them.

Right: "A capture is owed the interval that it had then" (docs/library.md).
With CONTROL=1 there is no restart.
"""

import os
import time
from pathlib import Path
from statistics import median

import meshtime
from rig import Mine, require, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 8)
    mine.settle()
    until(lambda: status(mine.devices[0])["datum"], "a datum")
    member = status(mine.devices[0])["datum"][0]
    client = mine.client(member)
    assert client.wait(300, 200)
    then = [time.sleep(0.1) or client.now() for _ in range(50)]
    if not os.environ.get("CONTROL"):
        mine.stop(member)
        mine.start(member)
    stamps = client.stamp_all([meshtime.Event.of(b"reading", at=answer.moment) for answer in then])
    pairs = [(first, stamp.answer) for first, stamp in zip(then, stamps) if first.interval]
    require(all(later.interval for _, later in pairs), "some readings have lost their time")
    ratio = median(later.interval.half_width_ns / first.interval.half_width_ns for first, later in pairs)
    print(f"The median stamp is {ratio:.2f} times as wide as its reading.")
    require(ratio <= 1.02, f"the stamps are {ratio:.2f} times as wide as their readings")
