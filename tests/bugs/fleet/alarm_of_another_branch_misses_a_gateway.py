"""A fall cuts the radio between two gateways, and their cable is down too. A copy of the authority's folder replaces a
gas sensor beyond it, while the true one renames a device on this side. The cable returns, and the sensor raises an
alarm.

Right: the control room's gateway shows it.
"""

import shutil
from pathlib import Path

from rig import Mine, eventually, until
from rig.fleet import change, cut_cable, mend_cable, new_unit, raise_alarm, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9], voters=range(5))
    mine.settle()
    copy = shutil.copytree(mine.authority, folder / "copy")
    mine.cut(range(5), range(5, 10))
    cut_cable()
    mine.stop(7)
    key = new_unit(mine, 7)
    change(mine, 9, "admit", key, "--replaces", "post-7", authority=copy)
    change(mine, 0, "rename", "post-1", "fan")
    until(lambda: mine.answers(7), "the new unit to join")
    mend_cable()
    alarm = raise_alarm(mine, 7, "methane")
    eventually(120, lambda: shows(mine, 0, alarm), "the control room's gateway does not show a delivered alarm")
