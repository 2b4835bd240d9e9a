"""The broker refuses a forbidden topic by ending the connection, as MQTT allows and as RabbitMQ does. Here that is a
proxy before Mosquitto. A new sensor, which the access list lacks, raises one alarm. A permitted monitor then raises
one, and sends a reading.

Right (docs/surface.md, MQTT): if the broker refuses a message, the bridge keeps trying "while other messages go on".
With CONTROL=1 the new sensor raises none.
"""

import contextlib
import os
import socket
import threading
from pathlib import Path

import meshtime
from _bridge import Room
from rig import SOURCE, Mine, require, until, within

CONTROL = os.environ.get("CONTROL") == "1"
MONITOR, NEW, PORT = 1, 2, 1884
PUBLISH, NOT_AUTHORIZED = 3, b"\xe0\x02\x87\x00"


def guard(link: socket.socket, device: str) -> None:
    """Passes all on, until a message for another device's topic."""
    def replies() -> None:
        with contextlib.suppress(OSError):
            while data := broker.recv(4096):
                link.sendall(data)

    with link, link.makefile("rb") as packets, socket.create_connection(("127.0.0.1", 1883)) as broker:
        threading.Thread(target=replies, daemon=True).start()
        while head := packets.read(2):
            while head[-1] & 0x80:
                head += packets.read(1)
            body = packets.read(sum((byte & 0x7F) << 7 * at for at, byte in enumerate(head[1:])))
            topic = body[2:2 + int.from_bytes(body[:2], "big")]
            if head[0] >> 4 == PUBLISH and not topic.endswith(f"/{device}".encode()):
                link.sendall(NOT_AUTHORIZED)
                break
            broker.sendall(head + body)
        broker.shutdown(socket.SHUT_RDWR)


def case(folder: Path) -> None:
    def stamp(device: int, urgent: bool) -> str:
        client = mine.client(device)
        made = client.stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=urgent)).id
        assert client.wait_delivered(made, 100)
        return made

    def serve() -> None:
        while True:
            threading.Thread(target=guard, args=(door.accept()[0], first.split("-")[0]), daemon=True).start()

    mine = Mine(folder, 5, gateways=[0])
    mine.settle()
    first, room, door = stamp(MONITOR, True), Room(folder), socket.create_server(("127.0.0.1", PORT))
    threading.Thread(target=serve, daemon=True).start()
    room.start("said", "/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[0], folder / "cursor",
               "127.0.0.1", PORT)
    until(lambda: room.has(first), "the first alarm")
    if not CONTROL:
        stamp(NEW, True)
    later = {"alarm": stamp(MONITOR, True), "reading": stamp(MONITOR, False)}
    within(45, lambda: all(map(room.has, later.values())))
    missing = [kind for kind, each in later.items() if not room.has(each)]
    require(not missing, f"the room lacks the permitted {' and '.join(missing)} after 45 s. "
                         f"The bridge said only {sorted(set(room.said().splitlines()))}")
