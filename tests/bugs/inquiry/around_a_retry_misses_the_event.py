"""A keyed event is stamped, its device restarts on an empty disk while it is cut off, and the client's retry gets a
second try some 30 s later. That id is the only one that the client has. The auditor asks for `timeline --around` it.

Right: the span is around the event, which `timeline` and `compare` put at its first try. It lists the event, and the
alarm of a neighbour a moment before it.
CONTROL=1 names the first try.
"""

import time
from pathlib import Path

from rig import Mine, require, rows
from rig.inquiry import CONTROL, collected, meshtime_run, timeline


def case(folder: Path) -> None:
    mine = Mine(folder, 8, reach=7)
    mine.settle()
    time.sleep(10)
    # Only 5 and 6 can take its copies. They are then cut off from it, and the others give it the time.
    mine.cut([7], range(5))
    time.sleep(3)
    mine.stamp(1, "gas alarm")
    first, = mine.stamp(7, "shot", keyed=True)
    mine.stop(7)
    mine.wipe(7)
    mine.heal()
    mine.cut([5, 6], [0, 1, 2, 3, 4, 7])
    time.sleep(15)
    mine.start(7)
    while not mine.synchronized(7):
        time.sleep(0.5)
    second, = mine.stamp(7, "shot", keyed=True)
    assert second.id != first.id and first.answer.interval, (first, second)
    mine.stamp(2, "routine reading")
    mine.heal()
    time.sleep(10)
    archive, named = collected(mine), (first if CONTROL else second).id
    listed, done = timeline(archive, "--around", named)
    made = meshtime_run("bundle", archive, "--around", named, "--out", folder / "bundle")
    bundled = [row["label"] for row in rows(folder / "bundle/timeline.csv")]
    labels = [row["label"] for row in listed]
    print(done.stderr, made.stdout, f"the tries are {(second.answer.time_ns - first.answer.time_ns) / 1e9:.1f} s apart")
    require({"shot", "gas alarm"} <= set(labels) & set(bundled),
            f"around the shot, timeline lists {labels} and exits {done.returncode}; bundle lists {bundled} and exits "
            f"{made.returncode}")
