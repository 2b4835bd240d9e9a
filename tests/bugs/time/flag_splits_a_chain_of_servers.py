"""Three anchors ask three NTP servers, of which the third follows the second, which follows the first. Two more anchors
have sound servers. For a minute the chain is 18 s fast, as a receiver is that gives GPS time for UTC. The outer anchors
have `poll_s = 16`, so the middle one sees that first, and is flagged.

With HOW=first all poll each second, and the middle server is wrong 20 s before the others.

Right: anchors count as one "however long that chain", so it is outvoted. With CONTROL=1 the third server follows the
first directly.
"""

import contextlib
import os
import time
from pathlib import Path

from chain_of_servers_counts_as_two_feeds import Server
from rig import require, status, until
from rig.hosts import CONTROL, Site, true_ns

FIRST = os.environ.get("HOW") == "first"


class Watched(Server):
    polls = 0

    def _turn(self) -> None:
        super()._turn()
        self.polls += 1


def case(folder: Path) -> None:
    mine = Site(folder, 7, reach=6, anchors=range(5))
    chain = Watched(1, 1, 0), Watched(2, 2, 1), Watched(3, 3, 1 if CONTROL else 2)
    with contextlib.ExitStack() as servers:
        for number, server in enumerate((*chain, Server(4, 1, 0), Server(5, 1, 0))):
            servers.enter_context(server)
            server.ahead_s = 0
            mine.settings[number]["anchor"] = server.settings | {"poll_s": 16 if number in (0, 2) and not FIRST else 1}
            mine.settings[number]["anchor"]["source"] = "north" if server in chain else f"receiver {number}"
        mine.await_anchor()
        time.sleep(35)
        polls, lost, wrong = chain[0].polls, 0, 0
        until(lambda: chain[0].polls > polls, "a poll")
        time.sleep(2)
        if FIRST:
            chain[1].ahead_s = 18
            time.sleep(20)
        for passed in range(120):
            for server in chain:
                server.ahead_s = 18 if passed < 60 else 0
            time.sleep(1)
            answer = mine.client(6).now()
            # A page can lapse on a busy host, so the daemon itself is asked.
            lost += not answer.interval and status(mine.devices[6])["status"] == "unsynchronized"
            wrong += bool(answer.true_interval and answer.true_interval.earliest_ns > true_ns())
            if answer.interval and (ahead := (answer.interval.earliest_ns - true_ns()) / 1e9) > 1:
                require(False, f"one wrong feed is obeyed: after {lost} s with no time and {wrong} s of false UTC, a "
                               f"sound device is {ahead:.1f} s ahead, +-{answer.interval.half_width_ns // 1000} us")
        require(not lost and not wrong, f"one wrong feed is obeyed: no time for {lost} s, and false UTC for {wrong} s")
