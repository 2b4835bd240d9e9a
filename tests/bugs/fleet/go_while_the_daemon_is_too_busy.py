"""Six programs on one host send their backlogs at once, so its daemon refuses other stamps as one too many.

"A device is a no-go if it is ... refusing stamps". So no GO may come between two refusals. With CONTROL=1 there is
one program, and nothing is refused.
"""

import subprocess
import sys
from pathlib import Path

import meshtime
from rig import Mine, require, until
from rig.fleet import CONTROL, goes, say

BACKLOG = """
import meshtime, os, sys
device = meshtime.Client(sys.argv[1])
readings = [meshtime.Event.of(os.urandom(32)) for _ in range(16000)]
while True:
    device.stamp_all(readings)
"""


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settle()
    until(lambda: goes(mine, 0, "post-2"), "a GO")
    for _ in range(1 if CONTROL else 6):
        subprocess.Popen([sys.executable, "-c", BACKLOG, mine.devices[2]])
    device = mine.client(2)

    def refuses() -> bool:
        return isinstance(device.stamp_all([meshtime.Event.of(b"blast")])[0], meshtime.Refused)

    rounds = [(refuses(), goes(mine, 0, "post-2"), refuses()) for _ in range(10)]
    say("refused, GO, refused:", rounds)
    assert CONTROL or any(before and after for before, _, after in rounds), "the daemon keeps up"
    wrong = sum(map(all, rounds))
    require(not wrong, f"{wrong} of 10 questions got a GO just after a refusal, and the blast's stamp was then refused")
