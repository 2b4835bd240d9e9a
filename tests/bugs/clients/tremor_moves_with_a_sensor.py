"""Six sensors pick a tremor. Afterwards one of them is carried further in, and `roster move` says so.

examples/locate_tremor.py must print a box that holds the tremor. With CONTROL=1 no sensor is moved.
"""

import math
import os
import signal
import sys
import time
from pathlib import Path

import meshtime
from rig import BUILD, SOURCE, Mine, require, run, text
from rig.hosts import CONTROL

RAW = time.CLOCK_MONOTONIC_RAW
SPEED = 5800
TREMOR = (20.0, -35.0, -60.0)
PLACES = [(100 * math.cos(1.5 * number), 100 * math.sin(1.5 * number), -25.0 * number) for number in range(5)]


def move(mine: Mine, number: int, place: tuple[float, ...]) -> None:
    text("roster", "move", f"post-{number}", "ramp", "--mine", mine.authority,
         *(f"--{axis}={metres:.3f}" for axis, metres in zip("xyz", place)))


def case(folder: Path) -> None:
    os.environ["XDG_CACHE_HOME"] = str(folder / "cache")
    mine = Mine(folder, 5, reach=4)
    text("roster", "survey", "--mine", mine.authority, *(f"--together=post-{number}" for number in range(5)))
    for number, place in enumerate(PLACES):
        move(mine, number, place)
    mine.install(*range(5))
    mine.settle()
    time.sleep(25)
    began, ids = time.clock_gettime_ns(RAW), []
    time.sleep(0.2)
    for number, place in enumerate(PLACES):
        device = mine.client(number)
        at = device.span_of(RAW, began + round(math.dist(place, TREMOR) / SPEED * 1e9), 0).earliest
        device.keep_trails(at)
        ids.append(device.stamp(meshtime.Event.of(b"P wave", at)).id)
    time.sleep(25)
    if not CONTROL:
        move(mine, 4, (PLACES[4][0] + 30, *PLACES[4][1:]))
        mine.install(0)
    daemons = list(mine.running.values())
    for daemon in daemons:
        daemon.send_signal(signal.SIGINT)  # The second signal skips the hand-over.
    mine.stop(how=signal.SIGTERM)
    text("collect", folder / "archive", *mine.devices, "--roster", mine.roster)
    done = run("env", f"PATH={BUILD / 'bin'}:{os.environ['PATH']}", sys.executable,
               SOURCE / "examples/locate_tremor.py", folder / "archive", mine.roster, SPEED, *ids)
    print(done.stdout, done.stderr)
    assert done.returncode == 0 or not CONTROL, done.stderr
    box = [tuple(map(float, line.split()[1:4:2])) for line in done.stdout.splitlines()]
    require(all(least <= metres <= most for (least, most), metres in zip(box, TREMOR)),
            f"the tremor was at {TREMOR}, and the box is {box}")
    require("no place fits" not in done.stderr, f"the speed and the picks are right, yet: {done.stderr}")
