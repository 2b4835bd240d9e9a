"""The cable breaks into four pieces, and the portal's is the furthest from a sensor. The radio is sound.

Every gateway must show an alarm by the time that it counts as delivered, even one that is raised before any cut is
noticed. With CONTROL=1 nothing is cut.
"""

from pathlib import Path

from rig import Mine, eventually, require, until
from rig.fleet import CONTROL, cut_off, kinds, raise_alarm, say, shows

PIECES = [0], [4], [8], [11, 13, 15]


def case(folder: Path) -> None:
    gateways = [gateway for piece in PIECES for gateway in piece]
    mine = Mine(folder, 16, gateways=gateways)
    mine.settle()
    for gateway in gateways:
        until(lambda: "gateway_out_of_touch" not in kinds(mine, gateway), "the cable")
    before = raise_alarm(mine, 14, "before")
    for piece in [] if CONTROL else PIECES:
        cut_off(piece)
    for label in "at once", "later":
        alarm = raise_alarm(mine, 14, label)
        say("delivered")
        for gateway in gateways:
            # A cut takes 8 s or more to notice.
            eventually(5, lambda: shows(mine, gateway, alarm), f"post-{gateway} lacks a delivered alarm ({label})")
    require(mine.client(14).wait_delivered(before, timeout_s=60), "an earlier alarm is delivered no more")
