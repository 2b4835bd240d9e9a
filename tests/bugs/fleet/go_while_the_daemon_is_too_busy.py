"""Programs on one host send their backlogs at once, so its daemon refuses stamps before they reach the device.

"A device is a no-go if it is ... refusing stamps", as it is for 10 s after a refusal. With CONTROL=1 there is one
program, and nothing is refused.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshtime
from rig import Mine, eventually, require, until
from rig.fleet import CONTROL, goes, say


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settle()
    until(lambda: goes(mine, 0, "post-2"), "a GO")
    programs = [mine.client(2) for _ in range(1 if CONTROL else 8)]
    readings = [meshtime.Event.of(os.urandom(32)) for _ in range(1000)]
    with ThreadPoolExecutor(len(programs)) as pool:
        with mine.paused(2):  # So that all come at one instant.
            backlogs = [pool.submit(program.stamp_all, readings, timeout_s=120) for program in programs]
            time.sleep(2)
        began = time.monotonic()
        go = goes(mine, 0, "post-2")
        took = time.monotonic() - began
    refusals = {str(each) for backlog in backlogs for each in backlog.result() if isinstance(each, meshtime.Refused)}
    say(refusals, go, took)
    assert CONTROL or refusals, "the daemon keeps up"
    require(not (refusals and go and took < 10), f"a GO came {took:.1f} s after the device refused stamps")
    eventually(120, lambda: goes(mine, 0, "post-2"), "the device gets no GO once the flood is over")
