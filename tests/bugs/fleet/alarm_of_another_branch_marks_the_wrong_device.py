"""A fall cuts the radio between two gateways, and their cable holds. Each side admits a new gas sensor, from its own
copy of the authority's folder, so both get one number. The far one raises an alarm before it has a time, or with
HOW=timed after.

Right: it "has the name and place that its device had then", and its `device`, by which the page marks the map, is not
the near sensor. With CONTROL=1 there is one folder.
"""

import os
import shutil
import time
from pathlib import Path

from rig import Mine, require, text, until
from rig.fleet import CONTROL, change, kinds, new_unit, raise_alarm, say, shows, view


def case(folder: Path) -> None:
    mine = Mine(folder, 11, gateways=[0, 10], voters=[0, 1, 3, 4])
    text("roster", "retire", "--mine", mine.authority, "post-2", "post-8", "--for-good")
    others = [number for number in range(11) if number not in (2, 8)]
    mine.install(*others)
    mine.start(*others)
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    mine.cut(range(6), range(6, 11))
    copy = None if CONTROL else shutil.copytree(mine.authority, folder / "copy")
    change(mine, 0, "admit", new_unit(mine, 2), "--name", "gas-portal", "--place", "portal")
    change(mine, 10, "admit", new_unit(mine, 8), "--name", "gas-face", "--place", "east face", authority=copy)
    until(lambda: mine.answers(2) and mine.answers(8), "both to join")
    if os.environ.get("HOW") == "timed":
        until(lambda: time.sleep(1) or mine.client(8).now().group_interval, "a group")
    far = raise_alarm(mine, 8, "methane")
    until(lambda: shows(mine, 0, far), "the far alarm")
    time.sleep(20)
    said = view(mine, 0)
    (alarm,) = said["alarms"]
    marked = [each["name"] for each in said["devices"] if each["device"] == alarm["device"]]
    say(alarm, view(mine, 10)["alarms"])
    require((alarm["name"], alarm["place"]) == ("gas-face", "east face") and marked != ["gas-portal"],
            f"the alarm of gas-face is shown as from {alarm['name']} ({alarm['place']}), and marked at {marked}")
