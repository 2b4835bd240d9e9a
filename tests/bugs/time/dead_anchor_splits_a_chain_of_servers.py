"""Three anchors ask three NTP servers. The third server follows the second, which follows the first, which is 5 s fast.
That rightly anchors nothing. Then the second anchor's daemon is killed. No server changes.

Anchors count as one "however long that chain". With CONTROL=1 the third anchor is killed instead.
"""

import contextlib
import time
from pathlib import Path

from chain_of_servers_counts_as_two_feeds import Server
from rig import require, within
from rig.hosts import CONTROL, Site, true_ns


def case(folder: Path) -> None:
    mine = Site(folder, 6, reach=5, anchors=range(3))
    with contextlib.ExitStack() as servers:
        for number, server in enumerate((Server(1, 1, 0), Server(2, 2, 1), Server(3, 3, 2))):
            servers.enter_context(server)
            mine.settings[number]["anchor"] = server.settings
        mine.start(1, 3, 4, 5)  # If the second is heard last, the chain is split then too.
        mine.settle()
        mine.start(0, 2)
        time.sleep(45)
        assert not mine.client(4).now().true_interval, mine.client(4).now()
        mine.stop(2 if CONTROL else 1)
        within(60, lambda: mine.client(4).now().true_interval)
        answer = mine.client(4).now()
        ahead = (answer.true_interval.earliest_ns - true_ns()) / 1e9 if answer.true_interval else 0
        require(ahead <= 0, f"on the word of one server, the bounds on UTC are {ahead:.1f} s out")
