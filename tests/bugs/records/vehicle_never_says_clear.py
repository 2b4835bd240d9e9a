"""A parked vehicle's stamp has a far copy, in a surveyed mine with no gateway. `get` there must call it clear."""

from pathlib import Path

from rig import eventually, until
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
    until(lambda: not mine.records(VEHICLE)["exposed"], "a far copy")

    def says() -> bool | None:
        clear: bool | None = mine.got(VEHICLE, stamp.id)["clear"]
        return clear

    eventually(20, says, f"the vehicle reports nothing as exposed, but `clear` is {says()}")
