"""A fall cuts the radio, and the cable holds. The operators begin a new era, and set up a gateway at the rescue base.

"Every gateway shows an urgent stamp as soon as one has it", also after the far one has restarted.
The far side must keep its own roster.
"""

from pathlib import Path

from rig import Mine, eventually, require, status, until
from rig.fleet import change, raise_alarm, shows, spread
from rig.units import add_spare, ask_to_join

FAR = 7


def case(folder: Path) -> None:
    mine = Mine(folder, 8, gateways=[FAR], voters=range(4, 8))
    base = add_spare(mine, [0, 1, 2])
    mine.settings[FAR]["gateway"]["listen"] = "127.0.2.8"
    mine.settings[base]["gateway"] = {"listen": "127.0.2.9", "peers": ["127.0.2.8"]}
    mine.start(*range(8))
    mine.settle()
    version = status(mine.devices[FAR])["roster_version"]
    mine.cut(range(4), range(4, 8))
    change(mine, 1, "new-era", *(f"--alive=post-{number}" for number in range(4)))
    spread(mine, *range(4))
    change(mine, 1, "enrol", ask_to_join(mine, base), "--name", "base", "--role", "gateway")
    until(lambda: mine.answers(base), "the new gateway to join")
    for label in ("methane", "fan stopped"):
        alarm = raise_alarm(mine, 5, label)
        eventually(120, lambda: shows(mine, base, alarm), "the new gateway does not show a delivered alarm")
        require(status(mine.devices[FAR])["roster_version"] == version, "the far side is drawn into the new era")
        mine.stop(FAR)
        mine.start(FAR)
    alarm = raise_alarm(mine, 1, "second fall")
    eventually(120, lambda: shows(mine, FAR, alarm), "the far gateway does not show the new one's alarm")
