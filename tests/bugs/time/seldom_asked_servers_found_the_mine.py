"""Two real chrony servers have a sound receiver each. A new mine's anchors ask them only every 32 s.

Right: the mine waits for them, and does not start on its calendars.
"""

import time
from pathlib import Path

from _chrony import add_addresses, with_receiver
from rig import eventually, require
from rig.hosts import Site

ADDRESSES = ("192.0.2.1", "192.0.2.2")


def case(folder: Path) -> None:
    add_addresses(*ADDRESSES)
    mine = Site(folder, 5, reach=4, anchors=[0, 1])
    for number, server in enumerate(ADDRESSES):
        with_receiver(folder, f"server{number}", 0, f"bindaddress {server}")
        mine.settings[number]["anchor"] = {"ntp": server, "error_us": 100, "poll_s": 32, "source": server}
    time.sleep(15)
    mine.start()
    began = time.monotonic()
    eventually(100, lambda: mine.client(4).now().interval, "the mine has no time")
    print(f"it has the time after {time.monotonic() - began:.0f} s")
    require(mine.client(4).now().true_interval, "the mine was founded without its feeds")
    eventually(30, lambda: mine.client(4).now().anchored, "the mine is not anchored")
