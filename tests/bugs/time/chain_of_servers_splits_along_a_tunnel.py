"""Three anchors, which all hear each other, ask three NTP servers. The third server follows the second, which follows
the first, which is 5 s fast. The anchor that asks the second stands at the portal, so two devices further in hear only
the other two. Nothing fails or restarts.

Anchors count as one "however long that chain". With CONTROL=1 that anchor stands between the others.
"""

import contextlib
from pathlib import Path

from chain_of_servers_counts_as_two_feeds import Server
from rig import require, within
from rig.hosts import CONTROL, Site, true_ns

SIZE = 8


def case(folder: Path) -> None:
    anchors = (0, 2, 3) if CONTROL else (2, 0, 3)
    mine = Site(folder, SIZE, reach=3, anchors=anchors)
    with contextlib.ExitStack() as servers:
        for number, server in zip(anchors, (Server(1, 1, 0), Server(2, 2, 1), Server(3, 3, 2))):
            servers.enter_context(server)
            mine.settings[number]["anchor"] = server.settings
        mine.settle()
        within(60, lambda: mine.client(SIZE - 1).now().anchored)
        answers = [mine.client(number).now() for number in range(SIZE)]
        wrong = {number: "anchored" if each.anchored else "not anchored" for number, each in enumerate(answers)
                 if each.true_interval and each.true_interval.earliest_ns > true_ns() + 10**9}
        require(not wrong, f"on the word of one server, these devices' bounds on UTC are 5 s out: {wrong}")
