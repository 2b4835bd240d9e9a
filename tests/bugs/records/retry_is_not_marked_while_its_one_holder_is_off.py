"""Behind a fall, a keyed event is issued with one holder. The sensor is then restored from a backup and the fall is
cleared, but that holder is off. The event is retried.

Right: a second stamp is marked as a possible retry, unless "no neighbour that it knows of or meets has held that try"
(docs/retries.md). With CONTROL=1 the holder is on.
"""

import shutil
import signal
import time
from pathlib import Path

from rig import require, until
from rig.hosts import CONTROL, Site

SIZE, SENSOR, HOLDER = 8, 7, 6
FILES = ("store.db", "store.db-journal", "newest-row")


def case(folder: Path) -> None:
    mine = Site(folder, SIZE)
    mine.settle()
    until(lambda: not mine.stamp(SENSOR, f"warm-up {time.monotonic()}", keyed=True)[0].may_be_retry, "its neighbours")
    mine.stop(SENSOR, how=signal.SIGTERM)
    for name in FILES:
        shutil.copy(mine.devices[SENSOR] / name, folder / f"backup-{name}")
    mine.start(SENSOR)
    mine.settle()
    mine.cut([HOLDER, SENSOR], range(HOLDER))
    first, = mine.stamp(SENSOR, "tremor", keyed=True)
    assert mine.holders(first) == [HOLDER, SENSOR]
    mine.stop(SENSOR, HOLDER)
    for name in FILES:
        shutil.copy(folder / f"backup-{name}", mine.devices[SENSOR] / name)
    mine.heal()
    mine.start(*[HOLDER] * CONTROL, SENSOR)
    mine.settle()
    second, = mine.stamp(SENSOR, "tremor", keyed=True)
    assert first.answer.time_ns and second.answer.time_ns
    require(second.id == first.id or second.may_be_retry,
            f"the retry got a second stamp with no mark, {(second.answer.time_ns - first.answer.time_ns) / 1e9:.0f} s "
            "after the event, though a neighbour that its disk names holds the first")
