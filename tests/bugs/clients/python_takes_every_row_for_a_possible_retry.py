"""Right (docs/surface.md, From Python): `timeline` types its cells, so `no_later_than` is false for a plain stamp.

With CONTROL=1 the flag `in_doubt` is looked at instead.
"""

import os
from pathlib import Path

import meshtime
from rig import Mine, require
from rig.inquiry import collected

FLAG = "in_doubt" if os.environ.get("CONTROL") == "1" else "no_later_than"


def case(folder: Path) -> None:
    mine = Mine(folder, 4)
    mine.settle()
    mine.stamp(1, "roof fall")
    [row] = meshtime.timeline(collected(mine))
    require(row[FLAG] is False, f"a plain stamp has {FLAG} = {row[FLAG]!r}, in {row}")
