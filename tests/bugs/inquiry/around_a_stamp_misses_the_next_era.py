"""A mine began 100 s early, with no feed.
Feeds then come, a fall is stamped with a proven UTC, and the authority starts
a new era, as docs/daemon.md says. A gas alarm follows. The auditor asks for the 90 s around the fall.

Right: the alarm is listed, as `compare` proves that it came within that time.
CONTROL=1 has the mine begin on time.
"""

import contextlib
import time
from pathlib import Path

from rig import Bridge, Mine, ask, require, text, until
from rig.inquiry import CONTROL, collected, timeline

EARLY_S = 0 if CONTROL else 100


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, anchors=range(3))
    mine.settle()
    with contextlib.ExitStack() as feeds:
        for anchor in range(3):
            feeds.enter_context(Bridge(mine.devices[anchor], EARLY_S * 10**9))
        until(lambda: mine.client(4).now().true_interval, "true time")
        fall, = mine.stamp(4, "roof fall")
        text("roster", "new-era", "--mine", mine.authority, "--device", mine.devices[0], "--date",
             f"@{int(time.time()) + EARLY_S}")

        def in_new_era() -> bool:
            now = mine.client(5).now()
            return bool(now.interval and now.true_interval and now.era > fall.answer.era)

        until(in_new_era, "the new era")
        alarm, = mine.stamp(5, "gas alarm")
        time.sleep(3)
    archive = collected(mine)
    text("reconcile", archive)
    gap = int(ask("compare", fall.id, alarm.id, "--archive", archive)["gap_most_ns"]) / 1e9
    assert 0 < gap < 90, gap
    listed, done = timeline(archive, "--around", fall.id, "--within-s", 90)
    print([(row["label"], row["utc"]) for row in timeline(archive)[0]], done.stderr)
    require(len(listed) == 2, f"the alarm came {gap:.1f} s after the fall, but the 90 s around the fall have only "
                              f"{[row['label'] for row in listed]}, with exit {done.returncode}")
