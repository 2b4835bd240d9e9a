"""A daemon of an earlier release cannot read an update. `install` leaves it the roster from which it can start."""

import socket
import threading
from pathlib import Path

from rig import Mine, require, text

OFFER_ROSTER = 5


def refuse_all(server: socket.socket) -> None:
    """As version 0.2 does, which refuses a request that it does not know in version 1 of the protocol."""
    while True:
        with server.accept()[0] as client:
            if request := client.recv(1 << 16):
                client.sendall(bytes([0, 0, 0, 6, 2 if request[6] == OFFER_ROSTER else 1, 0, 0, 2]) + b"no")


def case(folder: Path) -> None:
    mine = Mine(folder, 3)
    saved = mine.devices[0] / "roster"
    before = saved.read_bytes()
    text("roster", "place", "--mine", mine.authority, "post-1", "ramp")
    server = socket.socket(socket.AF_UNIX)
    server.bind(str(mine.devices[0] / "socket"))
    server.listen()
    threading.Thread(target=refuse_all, args=(server,), daemon=True).start()
    text("roster", "install", mine.roster, "--device", mine.devices[0], code=1)
    require(saved.read_bytes() == before, "it saves a roster that the daemon has refused")
