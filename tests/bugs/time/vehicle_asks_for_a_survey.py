"""A vehicle stands among five daemons that have no survey. Right: it has no time and says why, until they have."""

import time
from pathlib import Path

from rig import eventually, require
from rig.hosts import Site

VEHICLE = 5


def case(folder: Path) -> None:
    mine = Site(folder, 6, reach=4, vehicles={VEHICLE: 2})
    mine.settle()
    time.sleep(10)
    said = mine.json(VEHICLE, "status")
    require(said["status"] == "unsynchronized", "the vehicle has a time")
    require(any("roster survey" in warning for warning in said["warnings"]), f"it does not say why: {said}")
    mine.survey()
    eventually(90, lambda: mine.synchronized(VEHICLE), "the survey has not given it the time")
    require(not any("survey" in warning for warning in mine.json(VEHICLE, "status")["warnings"]), "it still warns")
