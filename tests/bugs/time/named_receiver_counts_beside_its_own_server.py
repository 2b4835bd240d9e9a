"""One receiver, which is a second fast, is behind three real chrony servers: the third follows the second, which
follows the first. Each has an anchor. As the manual asks, those of the two followers name that receiver as `source`,
and the first, whose server says GPS at stratum 1, names none.

Right: those are one feed, and anchor nothing. With CONTROL=1 the first anchor names it too.
"""

import time
from pathlib import Path

from _chrony import add_addresses, chronyd, with_receiver
from rig import require
from rig.hosts import CONTROL, Site, true_ns

SERVERS = ("192.0.2.1", "192.0.2.2", "192.0.2.3")


def case(folder: Path) -> None:
    add_addresses(*SERVERS)
    with_receiver(folder, "first", 1, f"bindaddress {SERVERS[0]}")
    for name, upstream, own in zip(("second", "third"), SERVERS, SERVERS[1:]):
        chronyd(folder, name, f"server {upstream} iburst minpoll 0 maxpoll 1", f"bindaddress {own}",
                f"bindacqaddress {own}")
    time.sleep(30)
    mine = Site(folder, 5, reach=4, anchors=range(3))
    for number, server in enumerate(SERVERS):
        mine.settings[number]["anchor"] = {"ntp": server, "error_us": 100}
        if number > 0 or CONTROL:
            mine.settings[number]["anchor"]["source"] = "north roof"
    mine.settle()
    for _ in range(60):
        answer, after = mine.client(4).now(), true_ns()
        if span := answer.true_interval:
            require(span.earliest_ns <= after,
                    f"one receiver counts twice: the bounds on UTC are +-{span.half_width_ns // 1000} us, and "
                    f"{(span.earliest_ns - after) / 1e6:.0f} ms out. Anchored: {answer.anchored}")
        time.sleep(1)
