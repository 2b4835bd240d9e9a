"""Python keeps two of its words: a copy of a client has the same folder, and `verify` gives times as integers."""

import copy
import os
from pathlib import Path

import meshtime
from rig import Mine, require


def case(folder: Path) -> None:
    mine = Mine(folder, 5)
    mine.settle()
    os.environ["MESHTIME_DEVICE"] = str(mine.devices[1])
    device = meshtime.Client()
    os.environ["MESHTIME_DEVICE"] = str(mine.devices[2])
    wrong = [] if copy.copy(device).capture().boot == device.capture().boot else ["the copy is of another device"]
    found = meshtime.verify(mine.stamp(1, "gas alarm")[0], mine.roster)
    times = found["neighbours"]
    wrong += [f"{name} is text" for name, value in times.items() if name.endswith("_ns") and isinstance(value, str)]
    require(not wrong, ", ".join(wrong))
