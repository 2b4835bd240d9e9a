"""A deep gateway loses its cable. The radio to the portal's gateway is sound.
A sensor beside the deep one raises an alarm.

`wait_delivered` is true at once, so the manual's example sounds no siren.
The portal must then show the alarm within the
30 s that O191 gives for a lost gateway. With CONTROL=1 the deep gateway loses its power instead.
"""

import time
from pathlib import Path

from rig import Mine, require, until, within
from rig.fleet import CONTROL, cut_cable, kinds, raise_alarm, say, shows


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9])
    mine.settle()
    until(lambda: not kinds(mine, 0), "a healthy mine")
    mine.stop(9) if CONTROL else cut_cable()
    time.sleep(15)
    waits = []
    for label in ("methane", "smoke"):
        began = time.monotonic()
        alarm = raise_alarm(mine, 7, label)
        say(f"{label} is delivered after {time.monotonic() - began:.2f} s")
        shown = within(420, lambda: shows(mine, 0, alarm))
        waits.append(round(time.monotonic() - began))
        say(f"the portal {'shows' if shown else 'still lacks'} it after {waits[-1]} s")
    require(max(waits) <= 30, f"delivered alarms took {waits} s to reach the portal")
