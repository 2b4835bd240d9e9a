"""Sensors in C, C++, Python and the shell send readings and alarms while the surface's programs are killed in turn.

One of two mirrors is paused most of the time. The consumer of each gets every event once, as it was issued.
An alarm that its client saw delivered is in a gateway's archive by then.
"""

import json
import os
import random
import signal
import sqlite3
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from _surface import COMMAND, follow, labels_in
from rig import BUILD, SOURCE, Mine, eventually, must, require, until

HERE = Path(__file__).parent
GATEWAYS = (0, 11)
EVENTS_EACH = 30

Sensor = Callable[[Path, str, bytes, bool], tuple[str, bool]]  # Gives the stamp's id, and whether it is urgent.
Row = tuple[str, str, bytes, bool]


def told_by(words: list[object], reading: bytes) -> tuple[str, bool]:
    done = subprocess.run(list(map(str, words)), input=reading, capture_output=True, check=False)
    require(done.returncode == 0, f"a sensor failed: {done}")
    said = json.loads(done.stdout)
    return said["id"], bool(said["urgent"])


def compiled(compiler: list[str], source: str, folder: Path) -> Sensor:
    program, library = folder / f"{source}.out", BUILD / "lib"
    must(*compiler, HERE / source, f"-I{SOURCE}/include", f"-L{library}", f"-Wl,-rpath,{library}", "-lmeshtime",
         "-o", program)
    return lambda device, label, reading, urgent: told_by([program, device, label, *["urgent"] * urgent], reading)


def in_the_shell(device: Path, label: str, reading: bytes, urgent: bool) -> tuple[str, bool]:
    return told_by([COMMAND, "--json", "--device", device, "stamp", "-", "--carry", "--label", label,
                    "--timeout-s", 120, "--out", device.with_suffix(".record"),
                    *["--urgent", "--wait-delivered"] * urgent], reading)


def in_python(device: Path, label: str, reading: bytes, urgent: bool) -> tuple[str, bool]:
    client = meshtime.Client(device)
    stamp = client.stamp(meshtime.Event.of(reading, label=label, carry=True, urgent=urgent), timeout_s=120)
    require(not urgent or client.wait_delivered(stamp.id, 120), f"{label} is not delivered")
    return stamp.id, stamp.urgent


def sense(mine: Mine, seed: str, device: int, sensor: Sensor) -> list[Row]:
    draw, issued = random.Random(f"{seed} {device}"), []
    for each in range(EVENTS_EACH):
        label, reading = f"{device} {each}", b"\0" + draw.randbytes(draw.choice((0, 31, 32, 255)))
        alarm = each % 4 == 0
        stamp_id, urgent = sensor(mine.devices[device], label, reading, alarm)
        require(urgent == alarm, f"{label} is not as urgent as was asked")
        require(not alarm or any(label in labels_in(archive) for archive in mine.archives.values()),
                f"{label} was delivered to no archive")
        issued.append((stamp_id, label, reading, urgent))
        time.sleep(draw.uniform(0, 3))
    return issued


class Follower:
    """A mirror and its consumer."""

    def __init__(self, mine: Mine, archive: Path) -> None:
        database = archive.with_suffix(".db")
        self._table = sqlite3.connect(database, timeout=60)
        self._table.execute("CREATE TABLE events (cursor, id, label, data, urgent, earliest_ns)")
        self._starts: dict[str, Callable[[], subprocess.Popen[bytes]]] = {
            "mirror": lambda: follow(mine, archive),
            "consumer": lambda: subprocess.Popen([sys.executable, HERE / "_consumer.py", archive, database])}
        self.programs = {"mirror": self._starts["mirror"]()}
        until((archive / "taken").exists, "the mirror")
        self.programs["consumer"] = self._starts["consumer"]()

    def restart(self, name: str) -> None:
        self.programs[name].kill()
        require(self.programs[name].wait() == -signal.SIGKILL, f"a {name} ended by itself")
        self.programs[name] = self._starts[name]()

    def consumed(self) -> list[Row]:
        return self._table.execute("SELECT id, label, data, urgent FROM events").fetchall()


def case(folder: Path) -> None:
    seed = os.environ.get("MESHTIME_SEED", "1")
    draw = random.Random(seed)
    sensors = (compiled(["cc"], "_sensor.c", folder), compiled(["c++", "-std=c++20"], "_sensor.cpp", folder),
               in_python, in_the_shell)
    mine = Mine(folder, 12, gateways=GATEWAYS)
    mine.settle()
    followers = _, slow = Follower(mine, folder / "quick"), Follower(mine, folder / "slow")

    def rest() -> None:
        for how, longest_s in ((signal.SIGSTOP, 4.0), (signal.SIGCONT, 0.1)):
            slow.programs["mirror"].send_signal(how)
            time.sleep(draw.uniform(0, longest_s))

    with ThreadPoolExecutor(len(sensors)) as pool:
        jobs = [pool.submit(sense, mine, seed, *each) for each in zip(draw.sample(range(1, 11), 4), sensors)]
        while not all(job.done() for job in jobs):
            mine.stop(*draw.sample(GATEWAYS, draw.choice((1, 1, 2))))
            rest()
            mine.start()
            for name in ("mirror", "consumer"):
                for follower in followers:
                    follower.restart(name)
                    rest()
    issued = [row for job in jobs for row in job.result()]
    for follower in followers:
        eventually(150, lambda: set(follower.consumed()) >= set(issued), "events are lost or altered")
        require(len(follower.consumed()) == len(issued), "events are doubled")
