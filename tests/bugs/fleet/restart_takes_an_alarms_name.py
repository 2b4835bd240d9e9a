"""A fall cuts the radio between two gateways. A sensor beyond it is replaced there, and raises an alarm, which the
control room shows with its name and place. The cable then fails too, and the control room's gateway restarts.
With HOW=fork the new unit is in another history of the roster, and the cable holds.

An alarm "has the name and place that its device had then". With CONTROL=1 the old unit raises it.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from rig import Mine, require, until, within
from rig.fleet import CONTROL, change, cut_cable, kinds, new_unit, raise_alarm, say, shows, spread, view

FORK = os.environ.get("HOW") == "fork"


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9], voters=range(1, 5))
    mine.settle()
    change(mine, 0, "place", "post-7", "east face")
    spread(mine)
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    mine.cut(range(5), range(5, 10))
    copy = shutil.copytree(mine.authority, folder / "copy") if FORK else None
    if FORK:
        change(mine, 0, "rename", "post-1", "fan")
    if not CONTROL:
        mine.stop(7)
        change(mine, 9, "admit", new_unit(mine, 7), "--replaces", "post-7", authority=copy)
        until(lambda: mine.answers(7), "the new unit to join")
    alarm = raise_alarm(mine, 7, "methane")
    until(lambda: shows(mine, 0, alarm), "the alarm")

    def shown() -> list[tuple[str, str]]:
        time.sleep(1)
        return [(each["name"], each["place"]) for each in view(mine, 0)["alarms"]]

    assert (before := shown()) == [("post-7", "east face")], before
    if not FORK:
        cut_cable()
    mine.stop(0, how=signal.SIGTERM)
    mine.start(0)
    kept = within(90, lambda: shown() == before)
    say(view(mine, 0)["alarms"])
    require(kept, f"after a restart, the alarm of {before} is shown as from {shown()}")
