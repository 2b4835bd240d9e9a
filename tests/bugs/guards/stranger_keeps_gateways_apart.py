"""A host with no key, which sees none of the cable's traffic, sends each of two gateways two bytes, 20 times a second.
One gateway is then off for 15 s.

The gateways must find each other again, and each show the other's alarms.
With CONTROL=1 the host sends two other bytes.
"""

import socket
import threading
import time
from pathlib import Path

from rig import Mine, require, until, within
from rig.faulty_device import CABLE_PORT, CONTROL, delivery_s, shown_alarms, view


def case(folder: Path) -> None:
    mine = Mine(folder, 7, gateways=[0, 6])
    mine.start()
    until(lambda: not view(mine, 0)["gateways_out_of_touch"], "the cable")
    stranger = socket.socket(type=socket.SOCK_DGRAM)
    stranger.bind(("127.0.9.9", 0))

    def pester() -> None:
        while True:
            for to, name in ((0, 6), (6, 0)):
                stranger.sendto(bytes([6, 3 if CONTROL else name]), (f"127.0.2.{to + 1}", CABLE_PORT))
            time.sleep(0.05)

    threading.Thread(target=pester, daemon=True).start()
    with mine.paused(6):
        time.sleep(15)
    assert delivery_s(mine, 5, "methane", 90)
    shown = within(60, lambda: all("methane" in shown_alarms(mine, gateway) for gateway in (0, 6)))
    require(shown, f"a minute later, the gateways show {shown_alarms(mine, 0)} and {shown_alarms(mine, 6)}. "
                   f"The first says: {view(mine, 0)['summary']}")
