"""In an anchored mine, a computer that is an hour fast enrols a device and rotates a key. Both are dated rightly."""

import time
from pathlib import Path

from rig import BUILD, Bridge, Mine, ask, must, require, until


def case(folder: Path) -> None:
    mine = Mine(folder, 4, anchors=[0, 1, 2])
    laptop = ("faketime", "--exclude-monotonic", "-f", "+3600s", BUILD / "bin/meshtime", "--device", mine.devices[3])
    with Bridge(mine.devices[0]), Bridge(mine.devices[1]), Bridge(mine.devices[2]):
        mine.settle()
        until(lambda: mine.client(3).now().true_interval, "bounds on true time")
        for name, words in (("new", ("enrol",)), ("next", ("rotate", "post-1"))):
            key = ask("roster", "keygen", "--device", folder / name)["key"]
            must(*laptop, "roster", *words, key, "--mine", mine.authority)
            ahead_s = int(ask("roster", "show", mine.roster)["history"][-1]["effective_ns"]) / 1e9 - time.time()
            require(abs(ahead_s) < 300, f"`{words[0]}` dates a key {ahead_s:.0f} s ahead")
