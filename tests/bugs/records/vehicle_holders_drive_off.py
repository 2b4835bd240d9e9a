"""Two vehicles hold a device's stamps, and are away for a minute as it starts on an empty disk. Each is one event."""

import time
from pathlib import Path

from _tries import require_one_event_each, try_again
from rig import Mine, until

VEHICLES, FIXED = [1, 2], [3, 4]


class WithVehicles(Mine):
    def _enrol(self, device: Path, name: str, role: str) -> None:
        super()._enrol(device, name, "vehicle" if name in ("post-1", "post-2") else role)


def case(folder: Path) -> None:
    mine = WithVehicles(folder, 5, reach=4)
    mine.start()
    until(lambda: mine.stamp(0, "warm-up", keyed=True)[0].copies == 3, "two holders")
    mine.cut([0], FIXED)
    time.sleep(12)
    labels = [f"event {number}" for number in range(20)]
    first = mine.stamp(0, *labels, keyed=True)
    assert all(stamp.copies == 3 for stamp in first)
    mine.stop(0)
    mine.wipe(0)
    mine.heal()
    mine.cut(VEHICLES, [0, *FIXED])
    mine.start(0)
    time.sleep(10)
    try_again(mine, labels)
    require_one_event_each(mine, {label: stamp.id for label, stamp in zip(labels, first)})
