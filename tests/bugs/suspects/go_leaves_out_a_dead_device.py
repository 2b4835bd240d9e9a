"""A controller on level 3 is dead. Its zone in the spreadsheet is `levle-3`. With HOW=old it is spelt rightly, but last
month's copy of the list, which has it on level 2, is loaded again.

Right: the list is refused, or level 3 gets no GO. With CONTROL=1 there is no slip.
"""

import os
import time
from pathlib import Path

from rig import ask, require, until
from rig.hosts import CONTROL, WIDE, Site, command, say

HOW = "none" if CONTROL else os.environ.get("HOW", "misspelt")
DEAD = 5


def case(folder: Path) -> None:
    mine = Site(folder, 7, reach=6, gateways=[0])
    keys = [device["key"] for device in ask("roster", "show", mine.roster)["devices"]]

    def load(its_zone: str) -> bool:
        zones = "surface", "level-2", "level-2", "level-3", "level-3", its_zone, "level-3"
        (folder / "list.csv").write_text("key,zones\n" + "".join(f"{key},{zone}\n" for key, zone in zip(keys, zones)))
        done = command("roster", "enrol", "--mine", mine.authority, "--csv", folder / "list.csv")
        say(its_zone, done.returncode, done.stdout, done.stderr)
        return done.returncode == 0

    assert load("level-2")
    if not load("levle-3" if HOW == "misspelt" else "level-3") or (HOW == "old" and not load("level-2")):
        return
    mine.install(*range(7))
    mine.settle()
    until(lambda: mine.view(0, "--place", "level-3").get("go") and mine.view(0)["healthy"], "a GO")
    mine.stop(DEAD)
    said = []
    for dead_for_s, wait_s in ((15, 15), (115, 100)):
        time.sleep(wait_s)
        done = mine.at(0, "mine", "--place", "level-3", *WIDE)
        say(done.returncode, done.stdout, done.stderr)
        if done.returncode == 0:
            said.append(f"{dead_for_s} s ({'named' if f'post-{DEAD}' in done.stdout + done.stderr else 'not named'})")
    require(not said, f"level-3 gets a GO with a controller that has been dead for {' and '.join(said)}")
