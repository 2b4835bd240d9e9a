"""A controller with no zone fails, and is parked in the spreadsheet. Later it is replaced, with `admit --replaces`.

Its row gets the new unit's key, and `no` under `parked`.
That is an edit, so loading the list must put it back in service.
When the new unit dies, no blast may get a GO. With CONTROL=1 the row keeps the old unit's key.
"""

import time
from pathlib import Path

from rig import Mine, require, until
from rig.fleet import CONTROL, WIDE, at, change, goes, keys, new_unit, say, spread


def case(folder: Path) -> None:
    mine, sheet = Mine(folder, 6, reach=5, gateways=[0], voters=range(5)), folder / "devices.csv"
    mine.settle()
    old = keys(mine)[5]

    def load(key: str, parked: str) -> str:
        sheet.write_text(f"key,name,parked\n{key},firing-box,{parked}\n")
        return change(mine, 0, "admit", "--csv", sheet)

    load(old, "no")
    mine.stop(5)
    load(old, "yes")
    new = new_unit(mine, 5)
    say(change(mine, 0, "admit", new, "--replaces", "firing-box"))
    until(lambda: mine.answers(5), "the new unit to join")
    for _ in range(2):
        say(load(old if CONTROL else new, "no"))
    spread(mine)
    until(lambda: goes(mine, 0, "--place", "anywhere"), "a GO")
    mine.stop(5)
    time.sleep(110)
    health, blast = at(mine, 0, "mine", *WIDE), at(mine, 0, "mine", "--place", "anywhere", *WIDE)
    say(health.stdout.splitlines()[0], blast.stdout)
    require(health.returncode
            and blast.returncode, "the edit was ignored: with the controller dead, it is Healthy and GO")
