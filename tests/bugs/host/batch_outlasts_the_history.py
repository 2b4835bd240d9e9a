"""The largest batch is asked for just inside the two minutes that a capture lasts. Every stamp has a time."""

import time
from pathlib import Path

import meshtime
from rig import Mine, require


def case(folder: Path) -> None:
    mine = Mine(folder, 5)
    mine.settle()
    time.sleep(3)
    client, began = mine.client(2), time.monotonic()
    events = [meshtime.Event.of(b"%d" % n, client.capture(), f"trigger {n}", "geophone 4") for n in range(16_384)]
    time.sleep(119 - (time.monotonic() - began))
    stamps = [outcome for outcome in client.stamp_all(events, 120) if isinstance(outcome, meshtime.Stamp)]
    assert stamps
    blank = sum(stamp.answer.interval is None for stamp in stamps)
    require(not blank, f"{blank} stamps have no time")
