"""A fall has cut the radio between two gateways, and their cable holds. The control room's gateway then dies, and is
replaced with `roster admit --replaces`. (With HOW=rotate its key is only rotated.) A sensor beyond the fall raises an
alarm.

"Every gateway shows an urgent stamp as soon as one has it." With CONTROL=1 the gateway is only restarted.
"""

import os
import time
from pathlib import Path

from rig import Mine, ask, eventually, until
from rig.fleet import CONTROL, change, kinds, new_unit, raise_alarm, say, shows, view


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9], voters=range(1, 5))
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    mine.cut(range(5), range(5, 10))
    if CONTROL:
        mine.stop(0)
        mine.start(0)
    elif os.environ.get("HOW") == "rotate":
        change(mine, 0, "rotate", "post-0", ask("--device", mine.devices[0], "roster", "keygen", "--next")["key"])
        time.sleep(360)
    else:
        mine.stop(0)
        change(mine, 1, "admit", new_unit(mine, 0), "--replaces", "post-0")
        until(lambda: mine.answers(0), "the new unit to join")
    time.sleep(20)
    alarm = raise_alarm(mine, 7, "methane")
    try:
        eventually(120, lambda: shows(mine, 0, alarm), "the control room's gateway does not show a delivered alarm")
    finally:
        say(view(mine, 0)["findings"])
