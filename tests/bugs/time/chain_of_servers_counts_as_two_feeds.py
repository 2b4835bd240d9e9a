"""Three anchors ask three NTP servers. The third server follows the second, which follows the first, which is 5 s fast.

Right: anchors count as one while their servers "follow the same one or each other", so that anchors nothing.
With CONTROL=1 both of the others follow the first directly.
"""

import contextlib
import socket
from pathlib import Path

from rig import must, require, within
from rig.hosts import CONTROL, Site, true_ns
from rig.outside import Ntpd


class Server(Ntpd):
    """At 192.0.2.`host`, which is on this namespace's loopback."""

    def __init__(self, host: int, stratum: int, upstream: int) -> None:
        self.address = f"192.0.2.{host}"
        must("ip", "address", "add", self.address, "dev", "lo")
        super().__init__(stratum, lambda _: None, upstream)
        self.ahead_s = 5
        # No anchor takes time from a follower unless its receiver is named.
        self.settings = {"ntp": self.address, "error_us": 50} | ({"source": "north"} if stratum > 1 else {})

    def _run(self) -> None:
        self._socket.close()
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((self.address, 123))
        self._socket.settimeout(0.1)
        super()._run()


def case(folder: Path) -> None:
    mine = Site(folder, 5, reach=4, anchors=range(3))
    with contextlib.ExitStack() as servers:
        for number, server in enumerate((Server(1, 1, 0), Server(2, 2, 1), Server(3, 3, 1 if CONTROL else 2))):
            servers.enter_context(server)
            mine.settings[number]["anchor"] = server.settings
        mine.settle()
        within(60, lambda: mine.client(4).now().anchored)
        answer = mine.client(4).now()
        ahead = (answer.true_interval.earliest_ns - true_ns()) / 1e9 if answer.true_interval else 0
        require(ahead <= 0, f"on the word of one server, UTC is {ahead:.1f} s out, and anchored is {answer.anchored}")
