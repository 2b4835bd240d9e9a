"""A fall buries a gateway, whose archive alone has a stamp. A new unit replaces it, and begins an empty archive.
The authority's calendar is a little ahead of the mine's clock.

Right: the buried archive was never read, so the audit still says INCOMPLETE.
With CONTROL=1, the gateway is not replaced.
"""

import time
from pathlib import Path

from rig import Mine, archived, ask, must, require, text, until
from rig.archives import at_another_time
from rig.units import CONTROL, add_spare, ask_to_join

AHEAD_S, TAI_LESS_UTC_S = 20, 37


def has_noted(archive: Path, date_s: float) -> bool:
    words = (archive / "reached").read_text().split() if (archive / "reached").exists() else []
    return len(words) > 1 and int(words[1]) > (date_s + TAI_LESS_UTC_S) * 10**9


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
    sources = [mine.archives[0]]
    if not CONTROL:
        at_another_time(f"+{AHEAD_S}", "--device", mine.devices[0], "roster", "admit", "--mine", mine.authority,
                        ask_to_join(mine, unit), "--replaces", "post-6")
        date_s = time.time() + AHEAD_S
        sources.append(mine.devices[unit] / "archive")
        until(lambda: mine.answers(unit) and mine.synchronized(unit), "the new unit")
        mine.stamp(unit, "afterwards")
        until(lambda: "afterwards" in archived(sources[1]) and has_noted(sources[1], date_s), "the new archive")
    text("collect", folder / "all", *sources)
    audit = ask("audit", folder / "all")
    require("roof cracks" in archived(folder / "all") or not audit["sound"],
            "the audit says SOUND, though the buried gateway's archive was never read, and has a stamp that it lacks")
