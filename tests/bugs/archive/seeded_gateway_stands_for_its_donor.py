"""A gateway is seeded with a copy of another's archive, as gateways.md describes. Later a fall parts them, and only
the donor takes a stamp. The auditor collects just the seeded gateway.

Right: the donor's archive has not been read since the copy, so the audit says INCOMPLETE.
With CONTROL=1, the gateway begins with an empty archive.
"""

import os
import time
from pathlib import Path

from rig import Mine, archived, ask, must, require, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 7, gateways=[0, 6], voters=range(1, 5))
    mine.start(*range(1, 7))
    mine.settle()
    if os.environ.get("CONTROL") != "1":
        must("cp", "-a", mine.archives[6], mine.archives[0])
        (mine.archives[0] / "gateway").unlink()
    mine.start(0)
    mine.settle()
    mine.cut(range(5), [5, 6])
    must("nft", "add rule ip air cuts udp dport 7624 drop")
    time.sleep(40)  # Any copy passes for its gateway's archive for 30 s.
    mine.stamp(5, "roof cracks")
    mine.stamp(1, "shot")
    until(lambda: "roof cracks" in archived(mine.archives[6]) and "shot" in archived(mine.archives[0]), "the archives")
    text("collect", folder / "all", mine.archives[0])
    require("roof cracks" in archived(folder / "all") or not ask("audit", folder / "all")["sound"],
            "the audit says SOUND, though one gateway was never read, and has a stamp that it lacks")
