"""A fall cuts the radio between two gateways, and their cable holds. A dead gas sensor beyond it is then replaced,
with `roster admit --replaces` on the gateway there, and the new unit raises an alarm.

"Every gateway shows an urgent stamp as soon as one has it", so the control room's must. With CONTROL=1 the old unit
raises it.
"""

import json
from pathlib import Path

from rig import Mine, eventually, until
from rig.fleet import CONTROL, change, fetch, kinds, new_unit, raise_alarm, say, view


def case(folder: Path) -> None:
    mine = Mine(folder, 10, gateways=[0, 9])
    mine.settings[0]["http"] = {}
    mine.settle()
    until(lambda: "gateway_out_of_touch" not in kinds(mine, 0), "the cable")
    mine.cut(range(5), range(5, 10))
    if not CONTROL:
        mine.stop(7)
        change(mine, 9, "admit", new_unit(mine, 7), "--replaces", "post-7")
        until(lambda: mine.answers(7), "the new unit to join")
    alarm = raise_alarm(mine, 7, "methane")
    assert alarm in [each["id"] for each in view(mine, 9)["alarms"]]
    say("the far gateway shows it")
    try:
        eventually(120, lambda: alarm in [each["id"] for each in json.loads(fetch(7625, "/alarms.json"))],
                   "after two minutes, the control room's gateway does not show a delivered alarm")
    finally:
        say(view(mine, 0)["summary"], [line for line in fetch(7625, "/metrics").splitlines() if "alarm" in line])
