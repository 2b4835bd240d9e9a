"""A gateway is replaced while its old unit still runs. The authority's calendar is a little ahead of the mine's clock.
A fall then buries the new unit, whose archive alone has a stamp. The other archives are collected.

Right: the new unit's archive was never read, so the audit says INCOMPLETE.
With CONTROL=1, the old unit is switched off once it has been replaced.
"""

import time
from pathlib import Path

from meshtime import Event
from rig import Mine, archived, ask, must, require, text, until
from rig.archives import at_another_time
from rig.units import CONTROL, add_spare, ask_to_join

AHEAD_S, OLD = 10, 4


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0, OLD], voters=range(4))
    unit = add_spare(mine, [1, 2, 3])
    mine.start(*range(5))
    mine.settle()
    until((mine.archives[OLD] / "reached").exists, "the old unit's note")
    at_another_time(f"+{AHEAD_S}", "--device", mine.devices[0], "roster", "admit", "--mine", mine.authority,
                    ask_to_join(mine, unit), "--replaces", f"post-{OLD}")
    until(lambda: mine.answers(unit) and mine.synchronized(unit), "the new unit")
    time.sleep(AHEAD_S)
    if CONTROL:
        mine.stop(OLD)
    time.sleep(35)
    mine.cut([unit], range(5))
    must("nft", "add rule ip air cuts udp dport 7624 drop")
    mine.client(unit).stamp_all([Event.of(b"roof cracks", label="roof cracks")], timeout_s=30)
    until(lambda: "roof cracks" in archived(mine.devices[unit] / "archive"), "the new unit's archive")
    mine.stop(unit)
    mine.stamp(1, "shot")
    until(lambda: "shot" in archived(mine.archives[0]), "the upload")
    text("collect", folder / "all", *mine.archives.values())
    print(text("audit", folder / "all"))
    require("roof cracks" in archived(folder / "all") or not ask("audit", folder / "all")["sound"],
            "the audit says SOUND, though the new unit's archive was never read, and has a stamp that it lacks")
