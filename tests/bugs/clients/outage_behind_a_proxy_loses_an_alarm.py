"""The broker is behind a plain TCP proxy, as a container's published port or a load balancer is. It is restarted, and
the proxy meanwhile takes three of the bridge's connections and closes them. An alarm then comes before the control
room has subscribed again.

Right (docs/surface.md, MQTT): the bridge repeats an alarm that has no subscriber. This broker speaks MQTT 5, and has
never refused it. With CONTROL=1 the broker is back after two connections.
"""

import contextlib
import os
import socket
import threading
from pathlib import Path

import meshtime
from _bridge import Room
from rig import SOURCE, Mine, eventually, run, until

PORT, TRIES = 1884, 2 if os.environ.get("CONTROL") == "1" else 3


def pump(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def case(folder: Path) -> None:
    def proxy() -> None:
        closed = 0
        while link := door.accept()[0]:
            try:
                broker = socket.create_connection(("127.0.0.1", 1883))
            except OSError:
                if (closed := closed + 1) == TRIES:
                    room.serve()
                    until(lambda: run("mosquitto_pub", "-h", "127.0.0.1", "-t", "up", "-n").returncode == 0, "it")
                link.close()
                continue
            for ends in (link, broker), (broker, link):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    def alarm() -> str:
        return mine.client(1).stamp(meshtime.Event.of(b"CH4 2.1%", label="gas", carry=True, urgent=True)).id

    mine = Mine(folder, 5, gateways=[0])
    mine.settle()
    first, room, door = alarm(), Room(folder), socket.create_server(("127.0.0.1", PORT))
    threading.Thread(target=proxy, daemon=True).start()
    room.start("said", "/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[0], folder / "cursor",
               "127.0.0.1", PORT)
    cursor = folder / "cursor"
    until(lambda: room.has(first) and cursor.exists(), "the first alarm")
    room.listener.kill()
    room.broker.kill()
    until(lambda: "connected" in room.said(), "the bridge's return")
    saved, second = cursor.read_text(), alarm()
    until(lambda: cursor.read_text() != saved or "nobody subscribes" in room.said(), "the bridge's first try")
    room.listen()
    eventually(30, lambda: room.has(second), f"the alarm is lost. The bridge said {room.said()!r}")
