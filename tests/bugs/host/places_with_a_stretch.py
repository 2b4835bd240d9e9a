"""Places that give a stretch of metres. A blast takes the dead device on its level, and not one on another.

`CONTROL=1` gives single distances.
"""

import os
from pathlib import Path

from rig import BUILD, Mine, require, run, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[0], voters=range(4))
    places = {1: "level 3", 2: "east drive level 50", 3: "level 60", 4: "level 70, 0-40 m east",
              5: "level 50, 100-140 m", 6: "ramp 9"}
    if os.environ.get("CONTROL"):
        places |= {4: "level 70, 40 m east", 5: "level 50, 140 m"}
    for number, place in places.items():
        text("roster", "place", "--mine", mine.authority, f"post-{number}", place)
    mine.install(*range(7))
    mine.start(0, 1, 2, 3)
    command = (BUILD / "bin/meshtime", "--device", mine.devices[0], "mine", "--within-us", "100000", "--group")
    until(lambda: run(*command, "post-1", "post-2").returncode == 0, "a go for the sound devices")
    wrong = []
    for place, code in (("level 3", 0), ("east drive level 50", 1)):
        done = run(*command, "--place", place)
        if done.returncode != code:
            wrong.append(f"{place!r} exits {done.returncode}: {done.stdout}{done.stderr}")
    require(not wrong, "\n".join(wrong))
