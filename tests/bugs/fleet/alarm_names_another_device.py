"""Two copies of the authority's folder each admit a gas sensor, so both get one number. The far one raises an alarm.

`roster merge` then heals the mine. Every gateway must still show the alarm as from the sensor that raised it, and at
its
place. With CONTROL=1, the near copy only renames a device.
"""

import json
import shutil
import time
from pathlib import Path

from rig import Mine, eventually, require, text, until
from rig.fleet import CONTROL, at, change, fetch, new_unit, raise_alarm, say, spread, view

NEAR, FAR = (0, 1, 2, 3, 8), (4, 5, 6, 7, 9)


def case(folder: Path) -> None:
    mine = Mine(folder, 10, reach=9, gateways=[0, 7], voters=range(8))
    mine.settings[0]["http"] = {}
    change(mine, 0, "retire", "post-8", "post-9", "--for-good")
    mine.install(*range(8))
    mine.start(*range(8))
    mine.settle()
    copy = Path(shutil.copytree(mine.authority, folder / "copy"))
    mine.cut(NEAR, FAR)
    if CONTROL:
        change(mine, 0, "rename", "post-1", "pump")
    else:
        change(mine, 0, "admit", new_unit(mine, 8), "--name", "gas-portal", "--place", "portal workshop")
    change(mine, 7, "admit", new_unit(mine, 9), "--name", "gas-deep", "--place", "level 9 face", authority=copy)
    until(lambda: mine.answers(9), "the sensor to join")
    spread(mine, 0, 1, 2, 3)
    spread(mine, *FAR, authority=copy)
    mine.heal()
    alarm = raise_alarm(mine, 9, "methane")

    def shown(gateway: int) -> list[tuple[str, str]]:
        return [(each["name"], each["place"]) for each in view(mine, gateway)["alarms"] if each["id"] == alarm]

    time.sleep(10)
    say("before the merge:", shown(0), shown(7))
    text("--device", mine.devices[0], "roster", "merge", "--mine", mine.authority, copy / "roster")
    spread(mine, 0, 7)
    eventually(120, lambda: shown(0) and shown(7), "a gateway does not show the alarm")
    say("after it:", shown(0), shown(7))
    say(*(line for line in at(mine, 0, "mine").stdout.splitlines() + fetch(7625, "/metrics").splitlines()
          if "methane" in line), json.loads(fetch(7625, "/alarms.json")))
    require(shown(0) == shown(7) == [("gas-deep", "level 9 face")],
            f"the alarm of gas-deep, at the level 9 face, is shown as from {shown(0)} and {shown(7)}")
