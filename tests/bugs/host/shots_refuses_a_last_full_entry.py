"""A controller stamps a shot and 63 other events at once, and is stopped cleanly. Its disk is collected.

Right: the shot is proven, as nothing can follow. With CONTROL=1 there are 62 others.
"""

import signal
import time
from pathlib import Path

import meshtime
from rig import Mine, require
from rig.inquiry import CONTROL, collected, meshtime_run


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    stamp, *_ = mine.client(1).stamp_all([meshtime.Event.of(b"%d" % each) for each in range(63 if CONTROL else 64)])
    assert stamp.answer.interval
    time.sleep(5)
    done = meshtime_run("shots", stamp.id, "--archive", collected(mine, signal.SIGTERM), "--controllers", 1,
                        "--at", sum(stamp.answer.interval) // 2, "--within-us", 40_000)
    require(done.stdout.startswith("PROVEN"), f"a sound shot is refused: {done.stdout}")
