"""A stolen sensor is revoked at the control room's gateway, while the radio to the far gateway is cut.
Their cable holds.

The sensor then raises an alarm. A gateway that has revoked a key must not show its new alarm like a sound device's.
With CONTROL=1 the radio is not cut.
"""

import json
import time
from pathlib import Path

from rig import Mine, require, until
from rig.fleet import CONTROL, at, change, fetch, kinds, say


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9], voters=range(6))
    mine.settings[0]["http"] = {}
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    if not CONTROL:
        mine.cut(range(6), range(6, 10))
    change(mine, 0, "revoke", "post-7")
    time.sleep(30)
    (folder / "reading").write_text("CH4 9%")
    done = at(mine, 7, "stamp", folder / "reading", "--carry", "--urgent", "--label", "evacuate", "--out",
              folder / "record")
    say("stamp:", done.returncode, done.stderr)
    time.sleep(15)
    alarms = json.loads(fetch(7625, "/alarms.json"))
    say(at(mine, 0, "mine", "--attention").stdout,
        *(line for line in fetch(7625, "/metrics").splitlines() if "evac" in line))
    require(not alarms or "doubt" in str(alarms)
            or "revoked" in str(alarms), f"a revoked key's alarm is shown: {alarms}")
