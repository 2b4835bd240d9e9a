"""A parked vehicle is in reach of two fixed devices. The receiver of one fails, and its beacons go on.

Right (promise 7): losing a device stops no stamping, so the vehicle's alarm is issued with the two copies that it can
get. With CONTROL=1 that device's transmitter fails too.
"""

import time
from pathlib import Path

import meshtime
from rig import require
from rig.sites import CONTROL, Site

DEAF, SOUND, VEHICLE = 3, 4, 5


def case(folder: Path) -> None:
    mine = Site(folder, 6, vehicles=[VEHICLE], gateways=[0])
    mine.survey()
    mine.install(*range(6))
    mine.settle()
    mine.warm_up(VEHICLE)
    mine.cut([VEHICLE], range(DEAF))
    mine.cut([number for number in range(6) if number != DEAF], [DEAF], both_ways=CONTROL)
    time.sleep(20)
    outcomes = []
    for number in range(3):
        began = time.monotonic()
        try:
            event = meshtime.Event.of(b"brakes %d" % number, carry=True, urgent=True)
            outcome = f"{mine.client(VEHICLE).stamp(event, timeout_s=60).copies} copies"
        except meshtime.InDoubt:
            outcome = "in doubt"
        outcomes.append(f"{outcome} after {time.monotonic() - began:.0f} s")
    print(outcomes)
    require(not any("doubt" in each for each in outcomes), f"beside a deaf device a vehicle's alarms are {outcomes}")
