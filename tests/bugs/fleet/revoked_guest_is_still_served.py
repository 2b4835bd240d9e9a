"""A gateway is added in a new era, and the one beyond a fall hears it as a guest. It is revoked, and another added.

Right: the far gateway has then been given the revocation, so it sends the revoked one no more alarms.
With CONTROL=1 it restarts, and meets the second one first.
"""

import time
from pathlib import Path

from rig import Mine, require, until
from rig.fleet import CONTROL, change, raise_alarm, shows, spread
from rig.units import add_spare, ask_to_join

FAR = 7


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[FAR], voters=range(4, 8))
    stolen, second = add_spare(mine, [0, 1, 2]), add_spare(mine, [0, 1, 2])
    mine.settings[FAR]["gateway"]["listen"] = "127.0.2.8"
    for unit in (stolen, second):
        mine.settings[unit]["gateway"] = {"listen": f"127.0.2.{unit + 1}", "peers": ["127.0.2.8"]}
    mine.start(*range(8))
    mine.settle()
    mine.cut(range(4), range(4, 8))
    change(mine, 1, "new-era", *(f"--alive=post-{number}" for number in range(4)))
    spread(mine, *range(4))

    def meet(unit: int) -> None:
        alarm = raise_alarm(mine, 5, "test")
        until(lambda: shows(mine, unit, alarm), "an alarm at the guest")

    for unit in (stolen, second):
        change(mine, 1, "enrol", ask_to_join(mine, unit), "--name", f"base-{unit}", "--role", "gateway")
        until(lambda: mine.answers(unit), "the new gateway to join")
        meet(unit)
        if unit == stolen:
            mine.cut([stolen], range(4))
            change(mine, 1, "revoke", f"base-{stolen}")
    if CONTROL:
        mine.stop(FAR, stolen)
        mine.start(FAR)
        meet(second)
        mine.start(stolen)
    time.sleep(30)
    alarm = raise_alarm(mine, 5, "methane")
    until(lambda: shows(mine, second, alarm), "the alarm")
    time.sleep(10)
    require(not shows(mine, stolen, alarm), "a gateway that holds a guest's revocation goes on serving it")
