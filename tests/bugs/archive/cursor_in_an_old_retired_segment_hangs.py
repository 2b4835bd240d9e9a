"""Version 0.5 has retired the segment that a consumer's cursor is in.

`events --after` must say that events are retired, and exit 1. With CONTROL=1 this version retires it.
"""

from pathlib import Path

import meshtime
from rig import Mine, confirmed, must, require, run
from rig.old_release import released
from rig.archives import COMMAND, CONTROL


def case(folder: Path) -> None:
    archive, old = folder / "all", released("0.5") / "bin/meshtime"
    mine = Mine(folder, 4)
    mine.settle()
    mine.stamp(2, *map(str, range(20)))
    mine.stop()
    must(old, "collect", archive, *mine.devices)
    cursor = list(meshtime.events(archive))[5]["cursor"]
    must(old, "segments", "mend", archive)
    must(COMMAND if CONTROL else old, "segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0)
    before, now = (run("timeout", 8, each, "events", archive, "--after", cursor) for each in (old, COMMAND))
    require(now.returncode == 1, f"`events` exits {now.returncode} (124 is a hang), and 0.5's {before.returncode}")
