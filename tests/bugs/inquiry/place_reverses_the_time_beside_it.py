"""A device's place ends in U+202E, which reverses the rest of a line, and its name holds U+009B, a terminal's control
code. A label with either is refused.

Right: the roster refuses them too, or `compare` and `find` do not print them raw.
CONTROL=1 uses plain letters.
"""

from pathlib import Path

from rig import Mine, require, text
from rig.inquiry import CONTROL, collected, meshtime_run


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4)
    meshtime_run("roster", "place", "--mine", mine.authority, "post-1", "ramp" + "\u202e" * (not CONTROL))
    meshtime_run("roster", "rename", "--mine", mine.authority, "post-1", "gas" + "\u009b8m" * (not CONTROL))
    mine.install(*range(5))
    mine.settle()
    first, second = mine.stamp(1, "all clear") + mine.stamp(1, "shot")
    line = next(each for each in text("compare", first.id, second.id, "--archive", collected(mine)).split("\n")
                if each.startswith("First"))
    require("\u202e" not in line and "\u009b" not in line, f"compare prints {line!a}")
