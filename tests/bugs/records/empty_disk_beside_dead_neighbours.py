"""A device gets an empty disk beside two dead neighbours. A new keyed event is logged."""

from pathlib import Path

import meshtime
from rig import Mine, require


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6)
    mine.settle()
    mine.stamp(0, "earlier")
    mine.stop(0, 5, 6)
    mine.wipe(0)
    mine.start(0)
    (outcome,) = mine.client(0).stamp_all([meshtime.Event.of(b"alarm", retry_key="new")])
    require(isinstance(outcome, meshtime.Stamp), f"a device with four neighbours logs no keyed event: {outcome}")
