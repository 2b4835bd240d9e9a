"""An older `store.db` is found old on a full disk. Room is made, and it restarts out of reach. Each is one event."""

import signal
import time
from pathlib import Path

from _tries import require_one_event_each, try_again
from rig import Mine, fill, until


def case(folder: Path) -> None:
    mine = Mine(folder, 4, reach=3, disks_mb={0: 8})
    store = mine.devices[0] / "store.db"
    mine.start()
    until(lambda: mine.stamp(0, "warm-up", keyed=True)[0].copies == 3, "two holders")
    mine.stop(0, how=signal.SIGTERM)
    backup = store.read_bytes()
    mine.start(0)
    labels = [f"event {number}" for number in range(20)]
    first = mine.stamp(0, *labels, keyed=True)
    mine.stop(0, how=signal.SIGTERM)
    store.write_bytes(backup)
    store.with_name("store.db-journal").unlink()
    filler = fill(mine.devices[0])
    mine.cut([0], [1, 2, 3])
    mine.start(0)
    until(lambda: "lacks its latest commits" in mine.log(0), "the store to be found old")
    time.sleep(8)
    mine.stop(0)
    filler.unlink()
    mine.start(0)
    try_again(mine, labels)
    require_one_event_each(mine, {label: stamp.id for label, stamp in zip(labels, first)})
