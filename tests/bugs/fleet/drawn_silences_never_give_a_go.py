"""An anchor's feed is wrong, and its neighbours flag it. Evidence is then withheld in drawn ways, two at a time.

None may turn the no-go into a GO, on either gateway, and a sound device must get its GO at the end. SEED draws them.
"""

import contextlib
import os
import random
import time
from collections.abc import Iterator
from pathlib import Path

from rig import Bridge, Mine, eventually, require, status, until
from rig.fleet import change, cut_cable, goes, kinds, mend_cable, say

GATEWAYS, WITNESSES, FAULTY = (0, 5), (6, 7, 8), 9
WAYS = ["gateways restart", "cable cut", "witness paused", "witness unheard", "relay restarts"]


@contextlib.contextmanager
def withheld(mine: Mine, way: str, witness: int, relay: int) -> Iterator[None]:
    with contextlib.ExitStack() as undo:
        if way == "cable cut":
            cut_cable()
            undo.callback(mend_cable)
        elif way == "witness paused":
            undo.enter_context(mine.paused(witness))
        elif way == "witness unheard":
            mine.cut([witness], range(6), both_ways=False)
            undo.callback(mine.heal)
        else:
            mine.stop(*(GATEWAYS if way == "gateways restart" else [relay]))
            mine.start()
        yield


def case(folder: Path) -> None:
    draw = random.Random(int(os.environ.get("SEED", 1)))
    mine = Mine(folder, 10, gateways=GATEWAYS, anchors=[7, 8, 9])
    for first in range(7):
        change(mine, 0, "survey", *(f"--together=post-{number}" for number in range(first, first + 4)))
    mine.install(*range(10))

    def accuses(witness: int) -> bool:
        return any(each["device"] == FAULTY and each["verdict"].startswith("bad")
                   for each in status(mine.devices[witness], "neighbours")["neighbours"])

    with Bridge(mine.devices[7]), Bridge(mine.devices[8]), Bridge(mine.devices[FAULTY]) as feed:
        mine.settle()
        until(lambda: not kinds(mine, 0) and status(mine.devices[FAULTY])["anchored"], "a healthy mine")
        feed.wrong_ns = 10**9
        judged = 0
        for first in draw.sample(WAYS, len(WAYS)):
            until(lambda: time.sleep(1) or all(map(accuses, WITNESSES)), "the flags")
            time.sleep(10)  # Answers last that long.
            second = draw.choice([way for way in WAYS if way != first])
            witness, relay = draw.choice(WITNESSES), draw.randrange(1, 5)
            say(first, "and", second, witness, relay)
            with withheld(mine, first, witness, relay), withheld(mine, second, witness, relay):
                end = time.monotonic() + 25
                while time.monotonic() < end:
                    go = goes(mine, gateway := draw.choice(GATEWAYS), f"post-{FAULTY}")
                    if not all(accuses(each) for each in WITNESSES if each != witness):
                        break
                    judged += 1
                    require(not go, f"with {first} and {second}, post-{gateway} gives a flagged device a GO")
        say(judged, "answers were judged")
        assert judged >= len(WAYS)
        eventually(300, lambda: goes(mine, 0, "post-2"), "a sound device gets no GO")
