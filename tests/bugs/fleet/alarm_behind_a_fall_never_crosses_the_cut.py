"""A fall cuts both the portal's cable and the radio. Two deep gateways take an alarm, and 90 s later the radio is back.

An alarm stays urgent for ten minutes, so it must then cross.
With CONTROL=1 the radio is back after 10 s. With HOW=one there is one deep gateway, which works too.
"""

import os
import time
from pathlib import Path

from rig import Mine, eventually, until
from rig.fleet import CONTROL, cut_off, kinds, raise_alarm, say, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 14, gateways=[0, 9] if os.environ.get("HOW") == "one" else [0, 9, 11])
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    time.sleep(30)
    cut_off([0])
    mine.cut(range(5), range(5, 14))
    alarm = raise_alarm(mine, 13, "methane")
    say("delivered")
    time.sleep(10 if CONTROL else 90)
    mine.heal()
    time.sleep(20)
    later = raise_alarm(mine, 12, "tremor")
    until(lambda: shows(mine, 0, later), "a later alarm from the next device")
    say("a later alarm has crossed")
    eventually(180, lambda: shows(mine, 0, alarm), "three minutes after the radio is back, the portal lacks the alarm")
    say("shown")
