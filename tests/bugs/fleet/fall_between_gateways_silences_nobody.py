"""A fall cuts the radio between two gateways that keep their cable. Each is told that those beyond it are lost.

Right: they answer when they are asked, so nobody is ever called silent, and the questions leave a GO its ration.
"""

import time
from pathlib import Path

from rig import Mine, require, until
from rig.fleet import kinds, view


def case(folder: Path) -> None:
    mine = Mine(folder, 10, reach=3, gateways=[0, 9], voters=range(5))
    mine.settle()
    until(lambda: not kinds(mine, 0) & {"starting", "gateway_out_of_touch"}, "the reports")
    time.sleep(45)  # Neighbours name each other.
    mine.cut(range(5), range(5, 10))
    time.sleep(30)  # Until they are lost.
    for _ in range(50):
        time.sleep(3)
        for gateway in (0, 9):
            silent = [each["name"] for each in view(mine, gateway)["devices"] if each["status"] == "silent"]
            require(not silent, f"post-{gateway} calls {silent} silent")
    refusals = [each["why_not"] or "" for each in view(mine, 0, "post-5", "post-6")["devices"]]
    require(not any("ration" in each or "answer" in each for each in refusals), f"they cannot be asked: {refusals}")
