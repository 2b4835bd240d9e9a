"""A fall cuts the radio, and the cable holds. Beyond it a copy of the authority's folder renames a device, while the
true one enrols a gateway at the rescue base.

"Every gateway shows an urgent stamp as soon as one has it." Each side must keep its own roster.
"""

import shutil
from pathlib import Path

from rig import Mine, eventually, require, status, until
from rig.fleet import change, raise_alarm, shows
from rig.units import add_spare, ask_to_join

FAR = 7


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[FAR], voters=range(4))
    base = add_spare(mine, [0, 1, 2])
    mine.settings[FAR]["gateway"]["listen"] = "127.0.2.8"
    mine.settings[base]["gateway"] = {"listen": "127.0.2.9", "peers": ["127.0.2.8"]}
    mine.start(*range(8))
    mine.settle()
    copy = shutil.copytree(mine.authority, folder / "copy")
    mine.cut(range(4), range(4, 8))
    for name in ("fan", "pump"):
        change(mine, FAR, "rename", "post-5" if name == "fan" else "post-6", name, authority=copy)
    version = status(mine.devices[FAR])["roster_version"]
    change(mine, 1, "enrol", ask_to_join(mine, base), "--name", "base", "--role", "gateway")
    until(lambda: mine.answers(base), "the new gateway to join")
    alarm = raise_alarm(mine, 5, "methane")
    eventually(120, lambda: shows(mine, base, alarm), "the new gateway does not show a delivered alarm")
    alarm = raise_alarm(mine, 1, "second fall")
    eventually(120, lambda: shows(mine, FAR, alarm), "the far gateway does not show the new one's alarm")
    require(status(mine.devices[FAR])["roster_version"] == version, "the far side has left its branch")
