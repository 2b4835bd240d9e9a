"""A sensor takes readings for 20 s. Its daemon then restarts, with no reboot, and is asked for their times.

Right: each is answered "as tight as it was then" (meshtime.h), with the same `time`.
With CONTROL=1 there is no restart.
"""

import os
import time
from pathlib import Path

from rig import Mine, require

DEVICE = 3


def case(folder: Path) -> None:
    mine = Mine(folder, 8)
    mine.settle()
    client = mine.client(DEVICE)
    assert client.wait(300, 200)
    then = [time.sleep(0.1) or client.now() for _ in range(200)]
    if not os.environ.get("CONTROL"):
        mine.stop(DEVICE)
        mine.start(DEVICE)
    pairs = list(zip(then, client.answers_at([answer.moment for answer in then])))
    pairs = [(first, later) for first, later in pairs if first.interval]
    require(all(later.interval for _, later in pairs), "some readings have lost their time")
    ratios = sorted(later.interval.half_width_ns / first.interval.half_width_ns for first, later in pairs)
    moved = max(abs(later.time_ns - first.time_ns) for first, later in pairs)
    require(ratios[-1] <= 1.02,
            f"{sum(ratio > 1.02 for ratio in ratios)} of {len(ratios)} readings are wider, by up to "
            f"{ratios[-1]:.1f} times, and `time` has moved by up to {moved} ns")
