"""A sound device is killed just after a stamp. Right: that has no caution. With CONTROL=1 it is stopped cleanly."""

import signal
from pathlib import Path

from rig import Mine, require
from rig.inquiry import CONTROL, collected, timeline


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    mine.stamp(1, "roof fall")
    mine.stop(1, how=signal.SIGTERM if CONTROL else signal.SIGKILL)
    [row] = timeline(collected(mine, signal.SIGTERM))[0]
    assert row["in_doubt"] == "0" and row["time"], row
    require(not row["caution"], f"a sound stamp is cautioned: {row['caution']}")
