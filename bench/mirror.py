"""Times a mirror and its stream on real gateways: the delay while stamps flow, then the rate from a backlog.

Run as `tests/bugs/run-case $PWD/bench/mirror.py`. $MESHTIME_GATEWAYS and $MESHTIME_STAMPS set the size.
Each stamp is an entry of its own, with its receipts, and is in two gateways' archives.
"""

import contextlib
import os
import resource
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from rig import BUILD, Mine, eventually, must, run

GATEWAYS = int(os.environ.get("MESHTIME_GATEWAYS", 129))
STAMPS = int(os.environ.get("MESHTIME_STAMPS", 20_000))
COMMAND = BUILD / "bin/meshtime"


def watch(archive: Path) -> dict[str, float]:
    """Fills with the time at which each event is read."""
    seen: dict[str, float] = {}

    def follow() -> None:
        with contextlib.suppress(meshtime.Error):
            for event in meshtime.events(archive, follow=True):
                seen[event["id"]] = time.monotonic()

    eventually(120, (archive / "reached").exists, "there is no archive")
    threading.Thread(target=follow, daemon=True).start()
    return seen


def rate(name: str, *words: object) -> None:
    def spent() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    began, before = time.monotonic(), spent()
    must(*words)
    print(f"{name}: {STAMPS / (time.monotonic() - began):.0f} a second, {STAMPS / (spent() - before):.0f} a core")


def case(folder: Path) -> None:
    os.environ["MESHTIME_COMMAND"] = str(COMMAND)
    mine = Mine(folder, GATEWAYS, gateways=range(GATEWAYS))
    mine.settle()
    mirror = [COMMAND, "mirror", "--gateway", "127.0.2.1", "--key", mine.collector]
    follower = subprocess.Popen([*map(str, mirror), "--follow", str(folder / "live")], stdout=subprocess.DEVNULL)
    at_gateways = [watch(mine.archives[number]) for number in range(0, GATEWAYS, GATEWAYS // 4)]
    consumed = watch(folder / "live")

    def stamp(number: int) -> None:
        mine.client(number % GATEWAYS).stamp(meshtime.Event.of(number.to_bytes(24, "big"), carry=True))

    began = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(stamp, range(STAMPS)))
    load = STAMPS / (time.monotonic() - began)
    eventually(300, lambda: len(consumed) == STAMPS, "some are lost")
    delays = statistics.quantiles((consumed[name] - at for seen in at_gateways for name, at in [*seen.items()]), n=100)
    print(f"{GATEWAYS} gateways, {load:.0f} stamps a second: a consumer of the mirror is {delays[49]:.3f} s behind one "
          f"of a gateway's own archive at the median, and {delays[98]:.3f} s at p99")
    follower.terminate()
    run(*mirror, folder / "warm")
    rate("mirror", *mirror, folder / "new")
    rate("events", COMMAND, "events", folder / "new")
