"""The bridge has no user. Its broker, a Mosquitto that speaks MQTT 5, hangs for 25 s, and is then restarted. An alarm
is raised meanwhile. The control room subscribes again five seconds after the restart.

Right (docs/surface.md, MQTT): the bridge says that nobody subscribes, "and repeats such an alarm for ten minutes".
With CONTROL=1 the broker is down for as long, and does not hang.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import meshtime
from rig import SOURCE, Mine, require, until, within

CONTROL = os.environ.get("CONTROL") == "1"


def case(folder: Path) -> None:
    def start(name: str, *words: object) -> "subprocess.Popen[bytes]":
        with (folder / name).open("ab") as out:
            return subprocess.Popen([*map(str, words)], stdout=out, stderr=out)

    def has(name: str, words: str) -> bool:
        return words in (folder / name).read_text()

    def alarm() -> str:
        return str(mine.client(2).stamp(meshtime.Event.of(b"CH4 2.1%", carry=True, urgent=True)).id)

    mine = Mine(folder, 4, gateways=[0])
    mine.settle()
    (folder / "conf").write_text("user root\nlistener 1883 127.0.0.1\nallow_anonymous true\n")
    serve = ("broker", "/usr/sbin/mosquitto", "-c", folder / "conf")
    listen = ("heard", "mosquitto_sub", "-h", "127.0.0.1", "-t", "mine/#", "-q", "1", "-c", "-i", "room")
    broker = start(*serve)
    until(lambda: has("broker", "running"), "the broker")
    room = start(*listen)
    start("said", "/usr/bin/python3", SOURCE / "examples/to_mqtt.py", mine.archives[0], folder / "cursor", "127.0.0.1")
    first = alarm()
    until(lambda: has("heard", first), "the first alarm")

    time.sleep(1)
    room.kill()
    broker.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    second = alarm()
    time.sleep(25)
    broker.kill()
    broker.wait()
    start(*serve)
    time.sleep(5)
    start(*listen)
    heard = within(40, lambda: has("heard", second))
    calls = [line.split(" as ")[1] for line in (folder / "broker").read_text().splitlines() if " as mesht" in line]
    require(heard, f"the alarm is never heard. The broker saw {calls}. The bridge said {(folder / 'said').read_text()}")
