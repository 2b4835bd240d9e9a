"""One real chrony server has a receiver, which is a second fast, and two addresses. An anchor asks at each, every 16 s.

Right: those are one feed whatever their names, and anchor nothing. With CONTROL=1 they ask every second.
"""

import time
from pathlib import Path

from _chrony import add_addresses, with_receiver
from rig import require
from rig.hosts import CONTROL, Site, true_ns

ADDRESSES = ("192.0.2.1", "192.0.2.2")


def case(folder: Path, polls_s: tuple[int, int] = (16, 16)) -> None:
    add_addresses(*ADDRESSES)
    with_receiver(folder, "only", 1)
    time.sleep(20)
    mine = Site(folder, 5, reach=4, anchors=[0, 1])
    for number, server in enumerate(ADDRESSES):
        mine.settings[number]["anchor"] = {"ntp": server, "error_us": 100, "source": f"receiver {number}",
                                           "poll_s": 1 if CONTROL else polls_s[number]}
    mine.start(0)
    time.sleep(8)
    mine.start()
    mine.settle()
    for _ in range(90):
        answer, after = mine.client(4).now(), true_ns()
        if span := answer.true_interval:
            require(span.earliest_ns <= after,
                    f"one server counts twice: the bounds on UTC are +-{span.half_width_ns // 1000} us, and "
                    f"{(span.earliest_ns - after) / 1e6:.0f} ms out. Anchored: {answer.anchored}")
        time.sleep(1)
