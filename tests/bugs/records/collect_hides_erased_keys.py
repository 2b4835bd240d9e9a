"""An empty disk is collected with `--free` while two old holders are off. When they are back, no key stamps twice."""

import time
from pathlib import Path

import meshtime
from rig import Mine, require, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    mine.cut([0], [3, 4])
    mine.start()

    def free() -> None:
        text("collect", folder / "archive", mine.devices[0], "--key", mine.collector, "--free")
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

    def ask(label: str) -> object:
        event = meshtime.Event.of(label.encode(), retry_key=label, label=label)
        return mine.client(0).stamp_all([event], timeout_s=60)[0]

    until(lambda: isinstance(ask("new"), meshtime.Stamp), "the keys to come back")
    again = {label: ask(label) for label in first}
    twice = [f"{label}: {first[label]} and {stamp.id}" for label, stamp in again.items()
             if isinstance(stamp, meshtime.Stamp) and stamp.id != first[label]]
    require(not twice, f"a retry key has two stamps: {twice}")
