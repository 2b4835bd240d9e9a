"""A fall parts the portal from two deep gateways, by cable and radio. A sensor behind it raises an alarm, which those
two take, and a collector there then frees the sensor. The radio heals within a minute, but the cable stays cut.

"If the cable is cut, it also goes by radio to a gateway on each other piece", and "any alarm stays urgent for ten
minutes in case another gateway comes into reach". With CONTROL=1 the collector does not free.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, confirmed, require, text, until, within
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
    mine.cut([PORTAL], set(range(SIZE)) - {PORTAL})
    time.sleep(15)
    alarm = mine.client(SENSOR).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True))
    assert alarm.copies == 3 and alarm.urgent
    until(lambda: all(shows(mine, gateway, alarm.id) for gateway in DEEP), "the alarm at the deep gateways")
    time.sleep(10)
    text("collect", confirmed(folder / "laptop"), mine.devices[SENSOR], "--key", mine.collector,
         *([] if CONTROL else ["--free"]))
    time.sleep(10)
    mine.heal()
    say("the radio heals")
    require(within(WAIT_S, lambda: shows(mine, PORTAL, alarm.id)),
            f"{WAIT_S} s after the radio healed, the portal does not show the alarm")
    say("the portal shows it")
