"""A fall parts the portal from two deep gateways, and another parts a sensor from all three. The sensor raises an
alarm, with three copies, and restarts at once on an empty disk. The radio then heals, but the cable stays cut.

"If the cable is cut, it also goes by radio to a gateway on each other piece. If its device falls silent or loses its
disk, the two holders send it." With CONTROL=1 the sensor restarts on its own disk.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, require, until, within
from rig.fleet import CONTROL, cut_off, raise_alarm, say, shows

SIZE, SENSOR, PORTAL, DEEP = 12, 6, 0, [10, 11]
WAIT_S = 120


def case(folder: Path) -> None:
    mine = Mine(folder, SIZE, gateways=[PORTAL, *DEEP])
    mine.settle()
    raise_alarm(mine, SENSOR, "first test")
    cut_off([PORTAL])

    def crosses_the_cut() -> bool:
        test = raise_alarm(mine, SENSOR, "test")
        return within(10, lambda: all(shows(mine, gateway, test) for gateway in mine.archives))

    until(crosses_the_cut, "an alarm on both pieces of the cable")
    mine.cut(list(mine.archives), set(range(SIZE)) - set(mine.archives))
    time.sleep(15)
    alarm = mine.client(SENSOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    assert alarm.copies == 3 and alarm.urgent
    time.sleep(3)
    mine.stop(SENSOR)
    if not CONTROL:
        mine.wipe(SENSOR)
    mine.start(SENSOR)
    time.sleep(25)
    assert mine.client(SENSOR).get(alarm.id).record == alarm.record
    mine.heal()
    say("the radio heals")
    assert mine.client(SENSOR).wait_delivered(alarm.id, 120)
    say("the alarm is called delivered")
    within(WAIT_S, lambda: all(shows(mine, gateway, alarm.id) for gateway in mine.archives))
    lacking = [gateway for gateway in mine.archives if not shows(mine, gateway, alarm.id)]
    say("gateways that lack it:", lacking)
    require(not lacking, f"{WAIT_S} s after an alarm was called delivered, gateways {lacking} in reach do not show it")
