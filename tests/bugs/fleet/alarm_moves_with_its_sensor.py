"""A portable gas sensor raises an alarm, and is then carried out, and moved in the roster.

The alarm must stay at the place where it was raised, as it does in the timeline. With CONTROL=1 it is not moved.
"""

import time
from pathlib import Path

from rig import BUILD, Mine, require, run
from rig.fleet import CONTROL, at, change, raise_alarm, say, view


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    change(mine, 0, "move", "post-3", "level-9", "--place", "level 9 face")
    mine.settle()
    raise_alarm(mine, 3, "methane")
    time.sleep(5)
    if not CONTROL:
        change(mine, 0, "move", "post-3", "level-2", "--place", "level 2 refuge")
    say(at(mine, 0, "mine", "--attention").stdout, run(BUILD / "bin/meshtime", "timeline", mine.archives[0]).stdout)
    (alarm,) = view(mine, 0)["alarms"]
    require(alarm["place"] == "level 9 face", f"methane at the level 9 face is now shown at the {alarm['place']}")
