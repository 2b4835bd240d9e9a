"""A Mosquitto with its default limits is 100 ms from the bridge. The control room subscribes as the manual says, with
QoS 1 and a lasting session, stays connected, and takes 20 ms for each message. The bridge starts with a backlog of
4,000 readings, and ten alarms are raised while it sends them.

Right (docs/surface.md, MQTT): the room gets every alarm. With CONTROL=1 the broker has `max_queued_messages 0`.
"""

import contextlib
import os
import queue
import socket
import subprocess
import threading
import time
from pathlib import Path

import meshtime
from rig import SOURCE, Mine, require, until

CONTROL = os.environ.get("CONTROL") == "1"
BACKLOG = 4000
ROOM = """
import time
from paho.mqtt import client as mqtt
room = mqtt.Client("room", clean_session=False)
room.on_connect = lambda *_: room.subscribe("mine/#", 1)
room.on_subscribe = lambda *_: print("ready", flush=True)
room.on_message = lambda _room, _data, message: (print(message.payload.decode(), flush=True), time.sleep(0.02))
room.connect("127.0.0.1")
room.loop_forever()
"""


def delay(source: socket.socket, target: socket.socket) -> None:
    line: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def hand_on() -> None:
        with contextlib.suppress(OSError):
            while piece := line.get():
                time.sleep(max(0, piece[0] - time.monotonic()))
                target.sendall(piece[1])

    threading.Thread(target=hand_on, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            line.put((time.monotonic() + 0.05, data))


def case(folder: Path) -> None:
    def start(name: str, *words: object) -> None:
        with (folder / name).open("ab") as out:
            subprocess.Popen([*map(str, words)], stdout=out, stderr=out)

    def told(name: str) -> str:
        return (folder / name).read_text()

    def stamp(device: int, count: int, urgent: bool) -> list[str]:
        events = [meshtime.Event.of(os.urandom(4).hex().encode(), carry=True, urgent=urgent) for _ in range(count)]
        return [each.id for each in mine.client(device).stamp_all(events, timeout_s=200)]

    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    readings = stamp(1, BACKLOG, False)
    assert mine.client(1).wait_delivered(readings[-1], 200)
    (folder / "conf").write_text("user root\nlistener 1883 127.0.0.1\nallow_anonymous true\n"
                                 + "max_queued_messages 0\n" * CONTROL)
    start("broker", "/usr/sbin/mosquitto", "-c", folder / "conf")
    until(lambda: "running" in told("broker"), "the broker")
    start("heard", "/usr/bin/python3", "-c", ROOM)
    until(lambda: "ready" in told("heard"), "the room")
    server = socket.create_server(("127.0.0.1", 1884))
    start("said", "/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[0], folder / "cursor", "127.0.0.1",
          1884)
    ends = server.accept()[0], socket.create_connection(("127.0.0.1", 1883))
    for way in (ends, ends[::-1]):
        way[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=delay, args=way, daemon=True).start()
    time.sleep(8)
    alarms = [time.sleep(0.7) or stamp(2, 1, True)[0] for _ in range(10)]
    size = 0
    while size != (size := len(told("heard"))):
        time.sleep(8)
    heard = told("heard")
    lost = [sum(f'"{each}"' not in heard for each in ids) for ids in (alarms, readings)]
    require(lost == [0, 0], f"the room never gets {lost[0]} of 10 alarms and {lost[1]} of {BACKLOG} readings. The "
                            f"bridge said {told('said')!r}")
