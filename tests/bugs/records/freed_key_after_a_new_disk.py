"""Keyed stamps are collected and freed, and their device then gets an empty disk. Each is one event."""

from pathlib import Path

import meshtime
from _tries import require_one_event_each, try_again
from rig import Mine, confirmed, require, text, until


def holds(mine: Mine, number: int, stamp: meshtime.Stamp) -> bool:
    try:
        return mine.client(number).get(stamp.id).record == stamp.record
    except meshtime.Refused:
        return False


def case(folder: Path) -> None:
    mine = Mine(folder, 4, reach=3)
    mine.settle()
    until(lambda: mine.stamp(0, "warm-up")[0].copies == 3, "two holders")
    labels = [f"roof fall {number}" for number in range(200)]
    stamps = mine.stamp(0, *labels, keyed=True)
    assert all(stamp.copies == 3 for stamp in stamps)
    text("collect", confirmed(folder / "archive"), mine.devices[0], "--key", mine.collector, "--free")
    until(lambda: not any(holds(mine, number, stamps[-1]) for number in range(4)), "the copies to be freed")
    mine.stop(0)
    mine.wipe(0)
    mine.start(0)
    require(mine.stamp(0, "a new event", keyed=True)[0].copies == 3, "a new key has too few copies")
    try_again(mine, labels)
    require_one_event_each(mine, {label: stamp.id for label, stamp in zip(labels, stamps)})
