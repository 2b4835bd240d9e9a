"""Bursts of alarms go from daemons to a subscriber, through cuts, crashes, and restarts of the broker and the bridge.

The broker is far away, wants a client's name, and refuses long readings and all doubts. No alarm may be lost or wait
for any of that. Once the broker takes everything, each reading arrives too. SEED chooses the faults.
"""

import contextlib
import json
import os
import queue
import random
import socket
import subprocess
import threading
import time
from pathlib import Path

import meshtime
from rig import SOURCE, Mine, eventually, must, require, run, text, until

SIZE, BACKLOG = 6, 1500
RIGHTS = "user room\ntopic read mine/#\nuser bridge\ntopic write mine/alarms/#\ntopic write mine/readings/#\n"


def delay(source: socket.socket, target: socket.socket) -> None:
    line: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def hand_on() -> None:
        with contextlib.suppress(OSError):
            while (piece := line.get())[1]:
                time.sleep(max(0, piece[0] - time.monotonic()))
                target.sendall(piece[1])
            target.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=hand_on, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            line.put((time.monotonic() + 0.05, data))
    line.put((0, b""))


def long_line(server: socket.socket) -> None:
    while True:
        with contextlib.suppress(OSError):
            ends = server.accept()[0], socket.create_connection(("127.0.0.1", 1883))
            for way in (ends, ends[::-1]):
                threading.Thread(target=delay, args=way, daemon=True).start()


class Surface:
    def __init__(self, folder: Path, archive: Path) -> None:
        self.folder, self.archive, self.running = folder, archive, dict[str, "subprocess.Popen[bytes]"]()
        (folder / "users").write_text("bridge:shaft\nroom:shaft\n")
        must("mosquitto_passwd", "-U", folder / "users")
        (folder / "password").write_text("shaft\n")
        threading.Thread(target=long_line, args=(socket.create_server(("127.0.0.1", 1884)),), daemon=True).start()

    def start(self, name: str, *words: object) -> None:
        with (self.folder / name).open("ab") as out:
            self.running[name] = subprocess.Popen([*map(str, words)], stdout=out, stderr=out)

    def stop(self, name: str, how: str = "terminate") -> None:
        getattr(self.running[name], how)()
        self.running.pop(name).wait()

    def start_broker(self, is_strict: bool = True) -> None:
        (self.folder / "rights").write_text(RIGHTS + "topic write mine/doubts/#\n" * (not is_strict))
        (self.folder / "conf").write_text(
            f"user root\npassword_file {self.folder}/users\nacl_file {self.folder}/rights\nlistener 1883 127.0.0.1\n"
            f"allow_zero_length_clientid false\npersistence true\npersistence_location {self.folder}/\n"
            + "max_queued_messages 0\n" + "message_size_limit 1000\n" * is_strict)
        self.start("broker", "/usr/sbin/mosquitto", "-c", self.folder / "conf")

    def start_room(self) -> None:
        words = ("mosquitto_sub", "-h", "127.0.0.1", "-u", "room", "-P", "shaft", "-t", "mine/#", "-q", "1", "-c", "-i",
                 "room")
        until(lambda: run(*words[:-3], "-i", "probe", "-E").returncode == 0, "the broker")
        self.start("heard", *words)

    def start_bridge(self) -> None:
        self.start("said", "/usr/bin/python3", SOURCE / "examples/to_mqtt.py", self.archive, self.folder / "cursor",
                   "127.0.0.1", 1884, "--no-tls", "--user", "bridge", "--password-file", self.folder / "password")

    def heard(self, kind: str = "event") -> list[str]:
        lines = [line for line in (self.folder / "heard").read_text().split("\n")[:-1] if line.startswith("{")]
        return [each["id"] for each in map(json.loads, lines) if each["kind"] == kind]

    def said(self) -> str:
        return (self.folder / "said").read_text()


def case(folder: Path) -> None:
    mine, draw = Mine(folder, SIZE, gateways=[0]), random.Random(int(os.environ.get("SEED", "1")))
    mine.settle()
    surface, alarms = Surface(folder, mine.archives[0]), set[str]()

    def stamp(device: int, *data: bytes, urgent: bool = False) -> list[str]:
        events = [meshtime.Event.of(each, carry=True, urgent=urgent) for each in data]
        return [each.id for each in mine.client(device).stamp_all(events, timeout_s=200)]

    def await_alarms(fault: str) -> None:
        eventually(200, lambda: alarms <= set(surface.heard()), f"an alarm is not heard after {fault}")

    # With nobody subscribed, an alarm must be kept.
    surface.start_broker()
    surface.start_bridge()
    alarms.update(stamp(2, b"CH4 2.0%", urgent=True))
    eventually(200, lambda: "nobody subscribes" in surface.said(), "an alarm goes to nobody, unsaid")
    surface.start_room()
    await_alarms("it had no subscriber")

    readings = stamp(5, b"CH4 0.1%") + stamp(1, bytes(range(128, 256)) * 2)
    eventually(200, lambda: readings[0] in surface.heard() and "for their length" in surface.said(), "no refusal")
    mine.stop(5)
    text("roster", "revoke", "--mine", mine.authority, "post-5")
    mine.install(0)
    eventually(200, lambda: "refuses messages to mine/doubts/5" in surface.said(), "a refused doubt goes unsaid")

    surface.stop("broker")
    readings += stamp(1, *(b"%d" % each for each in range(BACKLOG)))
    assert mine.client(1).wait_delivered(readings[-1], 200)
    [late] = stamp(2, b"CH4 2.1%", urgent=True)
    assert mine.client(2).wait_delivered(late, 200)
    time.sleep(3)
    surface.start_broker()
    alarms.add(late)
    await_alarms("a backlog")
    require(surface.heard().index(late) < BACKLOG / 2, "an alarm waited behind the readings")

    for fault in draw.sample(["cut", "crash", "gateway", "broker", "bridge"] * 2, 10):
        device = draw.randrange(1, 5)
        if fault == "cut":
            mine.cut([0], range(1, SIZE))
        elif fault in ("broker", "gateway"):
            surface.stop("broker") if fault == "broker" else mine.stop(0)
        alarms.update(stamp(device, *(draw.randbytes(8) for _ in range(draw.randint(1, 12))), urgent=True))
        time.sleep(draw.expovariate(2))
        if fault == "crash":
            mine.stop(device)
        elif fault == "bridge":
            surface.stop("said", "kill")
        {"cut": mine.heal, "crash": lambda: mine.start(device), "gateway": lambda: mine.start(0),
         "broker": surface.start_broker, "bridge": surface.start_bridge}[fault]()
        await_alarms(fault)

    assert readings[1] not in surface.heard()
    surface.stop("broker")
    surface.start_broker(is_strict=False)
    eventually(200, lambda: set(readings) <= set(surface.heard()) and readings[0] in surface.heard("doubt"),
               "a refused message is lost")
    repeats = len(surface.heard()) - len(set(surface.heard()))
    require(repeats < BACKLOG / 2, f"{repeats} messages came again")
