"""A fall cuts the radio between two gateways, and their cable holds. The operators reseat the voters, and then replace
the control room's gateway. A sensor beyond the fall raises an alarm.

"Every gateway shows an urgent stamp as soon as one has it." With CONTROL=1 they do not reseat.
"""

import time
from pathlib import Path

from rig import Mine, eventually, until
from rig.fleet import CONTROL, change, kinds, new_unit, raise_alarm, say, shows, view


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9], voters=[1, 2, 3, 6])
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    mine.cut(range(5), range(5, 10))
    time.sleep(30)
    if not CONTROL:
        change(mine, 1, "reseat", *(f"--alive=post-{number}" for number in range(1, 5)))
        time.sleep(30)
    mine.stop(0)
    change(mine, 1, "admit", new_unit(mine, 0), "--replaces", "post-0")
    until(lambda: mine.answers(0), "the new unit to join")
    time.sleep(20)
    alarm = raise_alarm(mine, 7, "methane")
    try:
        eventually(120, lambda: shows(mine, 0, alarm), "the control room's gateway does not show a delivered alarm")
    finally:
        say(view(mine, 0)["findings"])
