"""A vehicle stamps, and is restarted at once. Its holders get the stamp beyond a fall.

It must stop reporting the stamp as exposed.
"""

from pathlib import Path

from rig import eventually
from rig.sites import Site

FIXED = VEHICLE = 25


def case(folder: Path) -> None:
    mine = Site(folder, FIXED + 1, vehicles=[VEHICLE])
    mine.survey()
    mine.install(*range(FIXED + 1))
    mine.cut([VEHICLE], range(FIXED - 5))
    mine.settle()
    mine.warm_up(VEHICLE)
    [stamp] = mine.stamp(VEHICLE, "load")
    mine.stop(VEHICLE)
    mine.start(VEHICLE)
    eventually(60, lambda: max(mine.holders(stamp)[:-1]) - min(mine.holders(stamp)) >= 20, "it has no far copy")
    eventually(120, lambda: not mine.records(VEHICLE)["exposed"], "the vehicle still reports it as exposed")
