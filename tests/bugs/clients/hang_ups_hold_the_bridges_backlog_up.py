"""An old broker behind TLS hangs up at MQTT 5, at a forbidden topic, and at a long message. Here that is a proxy before
Mosquitto. The bridge begins with a backlog: 300 readings and 30 alarms of a forbidden sensor, and among them a
permitted monitor's 150 readings, of which the first is too long.

Right (docs/surface.md, MQTT): the bridge falls back on 3.1.1, names what is refused, and the other messages go on.
Once the broker takes everything, the rest arrive too. With CONTROL=1 it takes everything from the start.
"""

import contextlib
import os
import select
import socket
import ssl
import threading
from pathlib import Path

import meshtime
from _bridge import Room
from rig import SOURCE, Mine, eventually, must

MONITOR, NEW, PORT, LONGEST = 1, 2, 1884, 900
CONNECT, PUBLISH = 1, 3


def guard(link: ssl.SSLSocket, forbidden: bytes, lenient: threading.Event) -> None:
    def read(size: int) -> bytes:
        data = b""
        while len(data) < size:
            if not link.pending() and broker in select.select([link, broker], [], [])[0]:
                link.sendall(broker.recv(4096))
            elif more := link.recv(size - len(data)):
                data += more
            else:
                raise ConnectionError
        return data

    with contextlib.suppress(OSError), link, socket.create_connection(("127.0.0.1", 1883)) as broker:
        while head := read(2):
            while head[-1] & 0x80:
                head += read(1)
            body = read(sum((byte & 0x7F) << 7 * at for at, byte in enumerate(head[1:])))
            is_refused = body[2:2 + int.from_bytes(body[:2], "big")].endswith(forbidden) or len(body) > LONGEST
            if head[0] >> 4 == CONNECT and body[6] == 5:
                return
            if head[0] >> 4 == PUBLISH and is_refused and not lenient.is_set():
                return
            broker.sendall(head + body)


def case(folder: Path) -> None:
    def stamp(device: int, data: list[bytes], urgent: bool = False) -> list[str]:
        client = mine.client(device)
        made = client.stamp_all([meshtime.Event.of(each, carry=True, urgent=urgent) for each in data], timeout_s=200)
        assert client.wait_delivered(made[-1].id, 200)
        return [each.id for each in made]

    def serve() -> None:
        while True:
            with contextlib.suppress(OSError):
                guard(tls.wrap_socket(door.accept()[0], server_side=True), f"/{sensor}".encode(), lenient)

    def has(stamps: list[str]) -> bool:
        assert bridge.poll() is None, f"the bridge ended with {room.said()[-300:]!r}"
        return set(stamps) <= {each["id"] for each in room.messages()}

    mine, lenient = Mine(folder, 5, gateways=[0]), threading.Event()
    mine.settle()
    refused = stamp(NEW, [b"CO 1"] * 150) + stamp(MONITOR, [bytes(range(128, 256)) * 2])
    permitted = stamp(MONITOR, [b"CH4 0.1%"] * 149)
    refused += stamp(NEW, [b"CO 2"] * 150) + stamp(NEW, [b"CO 90"] * 30, urgent=True)
    permitted += stamp(MONITOR, [b"CH4 2.1%"], urgent=True)
    sensor = refused[0].split("-")[0]
    if is_control := os.environ.get("CONTROL") == "1":
        lenient.set()
    must("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=broker", "-addext",
         "subjectAltName=IP:127.0.0.1", "-keyout", folder / "key", "-out", folder / "pem")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(folder / "pem", folder / "key")
    room, door = Room(folder, settings="max_queued_messages 0\n"), socket.create_server(("127.0.0.1", PORT))
    threading.Thread(target=serve, daemon=True).start()
    bridge = room.start("said", "/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[0], folder / "cursor",
                        "127.0.0.1", PORT, "--ca-file", folder / "pem")
    eventually(200, lambda: has(permitted), "permitted messages wait behind the refused")
    eventually(200, lambda: is_control or f"messages to mine/alarms/{sensor}" in room.said(), "a refusal goes unsaid")
    lenient.set()
    eventually(200, lambda: has(refused), "a refused message is lost")
    print(len(room.messages()), "messages came, over", room.said().count("connected by"), "connections")
