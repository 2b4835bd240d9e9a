"""A fall cuts off a gas sensor, which raises one alarm, and a geophone, which is stuck and raises 5,000. Their disks
are carried out, and collected into the gateway's archive while it runs. With HOW=off the gateway is off meanwhile.

"Every gateway shows an urgent stamp as soon as one has it", and past 1,024 "the device that has most loses the
earliest". So the gas alarm is shown. With CONTROL=1 the geophone's stamps are not urgent.
"""

import os
import signal
import time
from pathlib import Path

import meshtime
from rig import Mine, archived, require, text, within
from rig.fleet import CONTROL, say, shows, view

OFF = os.environ.get("HOW") == "off"
GAS, STUCK = 5, 6


def case(folder: Path) -> None:
    mine = Mine(folder, 7, gateways=[0], voters=range(4), disks_mb={number: 100 for number in (4, 5, 6)})
    mine.settle()
    mine.cut(range(4), range(4, 7))
    alarm = mine.client(GAS).stamp(meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True))
    geophone = mine.client(STUCK)
    for _ in range(int(os.environ.get("COUNT", 5000))):
        geophone.stamp(meshtime.Event.of(b"tremor", label="tremor", urgent=not CONTROL))
    time.sleep(3)
    mine.stop(4, 5, 6)
    if OFF:
        mine.stop(0, how=signal.SIGTERM)
    say(text("collect", mine.archives[0], mine.devices[GAS], mine.devices[STUCK]))
    if OFF:
        mine.start(0)
    assert "methane" in archived(mine.archives[0])
    shown = within(300, lambda: time.sleep(2) or shows(mine, 0, alarm.id))
    say(shown, len(view(mine, 0)["alarms"]), "alarms are shown")
    require(shown, "five minutes after its archive got a gas alarm, the gateway shows only the stuck sensor's")
