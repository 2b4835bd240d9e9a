"""A new device is switched on for the first time, with no neighbour in reach. It stamps an event with a retry key."""

from pathlib import Path

import meshtime
from rig import Mine, eventually


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    mine.start(0)
    event = meshtime.Event.of(b"event", retry_key="event")
    eventually(30, lambda: isinstance(mine.client(0).stamp_all([event])[0], meshtime.Stamp), "it is not issued")
