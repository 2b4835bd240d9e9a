"""The authority's folder is lost, and `roster recover` says that its key "no longer counts".
A new unit then asks to join.

The old folder turns up, and is used with a gateway of its own, within earshot, to admit that unit. The unit must still
join the mine when the real authority admits it. With CONTROL=1 the old folder is not used.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, eventually
from rig.fleet import CONTROL, at, change, goes, kinds, new_unit, say, spread, view


def case(folder: Path) -> None:
    mine = Mine(folder, 7, reach=6, gateways=[0], voters=range(5))
    change(mine, 0, "retire", "post-5", "post-6", "--for-good")
    mine.start(*range(5))
    mine.settle()
    spare = (mine.authority / "spare.key").rename(folder / "spare.key")
    lost = mine.authority.rename(folder / "lost")
    mine.authority.mkdir()
    shutil.copy(mine.devices[0] / "roster", mine.authority)
    say(change(mine, 0, "recover", "--spare", spare))
    spread(mine)

    key = new_unit(mine, 5)
    if not CONTROL:
        change(mine, 6, "enrol", new_unit(mine, 6, lost), "--name", "bench", "--role", "gateway", authority=lost)
        change(mine, 6, "admit", key, "--name", "taken", authority=lost)
    time.sleep(20)
    say(at(mine, 5, "join", "--timeout-s", 1).stdout)
    change(mine, 0, "admit", key, "--name", "gas-7")

    def is_in_the_mine() -> bool:
        shown = [each["status"] for each in view(mine, 0)["devices"] if each["name"] == "gas-7"]
        held = mine.devices[5] / "roster"
        return shown == ["synchronized"] and held.exists() and held.read_bytes() == mine.roster.read_bytes()

    try:
        # While the old history is in earshot, the gateway knows of a fork, and rightly gives nobody a GO.
        eventually(120, lambda: is_in_the_mine() and (goes(mine, 0, "gas-7") or "forked_roster" in kinds(mine, 0)),
                   "the unit took the replaced key's roster, and cannot join the mine")
        # Running devices would remember it for over twenty minutes.
        mine.stop()
        mine.start(*range(6))
        eventually(240, lambda: goes(mine, 0, "gas-7"), "the newcomer gets no GO once the old history is gone")
    finally:
        say(view(mine, 0, "gas-7"), at(mine, 5, "roster", "install", mine.roster).stderr)
