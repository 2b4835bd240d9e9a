"""A cut-off device is over half full of stamps that no gateway has. A visiting collector frees it, and its neighbours.
The cut then heals.

Right: they reach the gateway by themselves. `collect` says that room is still short.
"""

from pathlib import Path

from _cut_off import short_of_room
from rig import ask, confirmed, require
from rig.archives import uploaded
from rig.surface import ids_in


def case(folder: Path) -> None:
    mine, issued = short_of_room(folder)
    said = ask("collect", confirmed(folder / "laptop"), *mine.devices[1:], "--key", mine.collector, "--free", code=1)
    require(not said["freed_unsent"] and "--free-unsent" in said["failed"][0], f"it frees them unasked: {said}")
    mine.start(0)
    uploaded(mine, "later", 3)
    require(issued <= ids_in(mine.archives[0]), "stamps that were freed for room reach no gateway")
