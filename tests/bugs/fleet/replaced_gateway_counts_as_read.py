"""A fall buries a gateway, whose archive alone has a stamp. A new unit replaces it, and begins an empty archive.

Right: the buried archive was never read, so the audit still says INCOMPLETE.
With CONTROL=1, the gateway is not replaced.
"""

import time
from pathlib import Path

from rig import Mine, archived, ask, must, require, text, until
from rig.units import CONTROL, add_spare, replace

OLDEST_NOTE_S = 30  # A gateway counts as read for this long after its last note.


def case(folder: Path) -> None:
    mine = Mine(folder, 7, gateways=[0, 6], voters=range(4))
    unit = add_spare(mine, [1, 2, 3])
    mine.start(*range(7))
    mine.settle()
    mine.cut(range(4), range(4, 7))
    must("nft", "add rule ip air cuts udp dport 7624 drop")
    mine.stamp(5, "roof cracks")
    mine.stamp(1, "shot")
    until(lambda: "roof cracks" in archived(mine.archives[6]) and "shot" in archived(mine.archives[0]), "the archives")
    mine.stop(4, 5, 6)
    time.sleep(OLDEST_NOTE_S + 1)
    sources = [mine.archives[0]]
    if not CONTROL:
        replace(mine, 6, unit, gateway=0)
        sources.append(mine.devices[unit] / "archive")
        mine.stamp(unit, "afterwards")
        until(lambda: "afterwards" in archived(sources[1]), "the new archive")
    text("collect", folder / "all", *sources)
    audit = ask("audit", folder / "all")
    require("roof cracks" in archived(folder / "all") or not audit["sound"],
            "the audit says SOUND, though the buried gateway's archive was never read, and has a stamp that it lacks")
