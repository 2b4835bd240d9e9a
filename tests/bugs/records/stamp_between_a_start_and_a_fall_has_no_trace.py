"""A device starts, stamps a fall, and is cut off by it before a 20 s round has passed. It runs on, and the inquiry gets
every disk. With HOW=pause it is paused for 70 s instead.

Right: a sound stamp traces to its datum, even through buried devices. With CONTROL=1 the device had not just started.
"""

import os
import signal
import time
from pathlib import Path

from rig import Mine, require, text, until
from rig.asking import said
from rig.sites import CONTROL

DEVICE, ROUND_NS = 9, 20 * 10**9


def case(folder: Path) -> None:
    mine = Mine(folder, 10)
    mine.settle()
    time.sleep(40)
    until(lambda: 10**9 < (mine.client(0).now().time_ns or 0) % ROUND_NS < 3 * 10**9, "the start of a round")
    if not CONTROL:
        mine.stop(DEVICE)
        mine.start(DEVICE)
    assert mine.client(DEVICE).wait(100_000, 120)
    stamp, = mine.stamp(DEVICE, "roof fall")
    if os.environ.get("HOW") == "pause":
        with mine.paused(DEVICE):
            time.sleep(70)
    else:
        mine.cut([DEVICE], range(DEVICE))
    time.sleep(45)
    for daemon in mine.running.values():
        daemon.send_signal(signal.SIGTERM)  # The second signal skips the hand-over.
    time.sleep(1)
    mine.stop(how=signal.SIGTERM)
    text("collect", folder / "archive", *mine.devices, "--roster", mine.roster)
    verdict = said(mine, 0, "trace", stamp.id, "--archive", folder / "archive")["verdict"]
    require(verdict == "traced", f"`trace` says '{verdict}' of a stamp of +- {stamp.answer.interval.half_width_ns} ns")
