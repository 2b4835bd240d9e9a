"""An empty disk is collected with `--free` while two old holders are off. Each is one event."""

import time
from pathlib import Path

from _tries import require_one_event_each, try_again
from rig import Mine, confirmed, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    mine.cut([0], [3, 4])
    mine.start()

    def free() -> None:
        text("collect", confirmed(folder / "archive"), mine.devices[0], "--key", mine.collector, "--free")
        time.sleep(3)

    until(lambda: mine.stamp(0, "warm-up")[0].copies == 3, "two holders")
    first: dict[str, str] = {}
    for label in ("blast", "gas alarm", "roof fall"):
        first[label] = mine.stamp(0, label, keyed=True)[0].id
        free()
    mine.heal()
    time.sleep(8)
    mine.stop(1, 2)
    until(lambda: mine.stamp(0, "later")[0].copies == 3, "two other holders")
    mine.stop(0)
    mine.wipe(0)
    mine.start(0)
    time.sleep(10)
    free()
    mine.start(1, 2)
    try_again(mine, list(first))
    require_one_event_each(mine, first)
