"""Keyed stamps are collected and freed, and their device then gets an empty disk. The keys must not stamp twice."""

from pathlib import Path

import meshtime
from rig import Mine, eventually, require, text, until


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
    text("collect", folder / "archive", mine.devices[0], "--key", mine.collector, "--free")
    until(lambda: not any(holds(mine, number, stamps[-1]) for number in range(4)), "the copies to be freed")
    mine.stop(0)
    mine.wipe(0)
    mine.start(0)

    def all_archived() -> bool:
        events = [meshtime.Event.of(label.encode(), retry_key=label, label=label) for label in labels]
        again = mine.client(0).stamp_all(events)
        require(not any(isinstance(one, meshtime.Stamp) for one in again), "one retry key has two stamps")
        return all(isinstance(one, meshtime.Archived) and first.id in str(one) for first, one in zip(stamps, again))

    eventually(60, all_archived, "the keys stay in doubt")
    require(mine.stamp(0, "a new event", keyed=True)[0].copies == 3, "a new key has too few copies")
