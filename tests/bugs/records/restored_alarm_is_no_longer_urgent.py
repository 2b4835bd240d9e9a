"""A fall parts the portal from two deep gateways, by cable and radio. A sensor behind it raises an alarm, with three
copies, and restarts at once on an empty disk. The radio then heals, but the cable stays cut.

"If the cable is cut, it also goes by radio to a gateway on each other piece. If its device falls silent or loses its
disk, the two holders send it." With CONTROL=1 the sensor restarts on its own disk.
"""

import time
from pathlib import Path

import meshtime
from rig import require, until, within
from rig.fleet import CONTROL, cut_off, raise_alarm, say, shows
from rig.sites import Site

SIZE, SENSOR, PORTAL, DEEP = 12, 6, 0, [10, 11]
WAIT_S = 120


def case(folder: Path) -> None:
    mine = Site(folder, SIZE, gateways=[PORTAL, *DEEP])
    mine.settle()
    raise_alarm(mine, SENSOR, "first test")
    cut_off([PORTAL])

    def crosses_the_cut() -> bool:
        test = raise_alarm(mine, SENSOR, "test")
        return within(10, lambda: all(shows(mine, gateway, test) for gateway in mine.archives))

    until(crosses_the_cut, "an alarm on both pieces of the cable")
    mine.cut([PORTAL], set(range(SIZE)) - {PORTAL})
    time.sleep(15)
    alarm = mine.client(SENSOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    assert alarm.copies == 3 and alarm.urgent
    until(lambda: all(shows(mine, gateway, alarm.id) for gateway in DEEP), "the alarm at the deep gateways")
    mine.stop(SENSOR)
    if not CONTROL:
        mine.wipe(SENSOR)
    mine.start(SENSOR)
    until(lambda: SENSOR in mine.holders(alarm), "the alarm to be back")
    time.sleep(25)
    mine.heal()
    say("the radio heals")
    assert mine.client(SENSOR).wait_delivered(alarm.id, 120)
    say("the alarm is called delivered")
    within(WAIT_S, lambda: all(shows(mine, gateway, alarm.id) for gateway in mine.archives))
    lacking = [gateway for gateway in mine.archives if not shows(mine, gateway, alarm.id)]
    say("gateways that lack it:", lacking)
    require(not lacking, f"{WAIT_S} s after an alarm was called delivered, gateways {lacking} in reach do not show it")
