"""A gateway is killed, and started again before the outlet of its last run has ended and let go of the port.

Right: whoever has been answered by the daemon is served by its outlet too. The case stands in for the old outlet.
"""

import socket
import time
from pathlib import Path

from rig import Mine, require, until

OUTLET = ("127.0.2.1", 7624)


def case(folder: Path) -> None:
    mine = Mine(folder, 3, gateways=[0])
    mine.settings[0]["gateway"]["listen"] = OUTLET[0]
    with socket.create_server(OUTLET):
        daemon = mine.launch(0).pid
        until(Path(f"/proc/{daemon}/task/{daemon}/children").read_text, "the new outlet")
        time.sleep(0.3)
    until(lambda: mine.answers(0), "the gateway")
    with socket.socket() as mirror:
        require(mirror.connect_ex(OUTLET) == 0, "the gateway answers, but serves no mirror")
