"""Two gateways are admitted, in another order than that of the spreadsheet.

The authority's folder is then restored from a backup, the list is loaded, and `roster merge` is run as `install`
advises.
That heals the mine "with no visit", so after their next restart the gateways must still archive, and show an alarm.
With CONTROL=1 they were admitted in the list's order.
"""

import time
from pathlib import Path

import meshtime
from rig import Mine, eventually, status, until
from rig.fleet import CONTROL, change, new_unit, raise_alarm, say, shows
from rig.restored_authority import back_up, restore


def case(folder: Path) -> None:
    mine, sheet = Mine(folder, 7, reach=6, gateways=[5, 6], voters=range(5)), folder / "devices.csv"
    change(mine, 0, "retire", "post-5", "post-6", "--for-good")
    mine.start(*range(5))
    mine.settle()
    back_up(mine)
    units = {"north-shaft": new_unit(mine, 5), "portal": new_unit(mine, 6)}
    for name in sorted(units, reverse=not CONTROL):
        change(mine, 0, "admit", units[name], "--name", name, "--role", "gateway")
    sheet.write_text("key,name,role\n" + "".join(f"{key},{name},gateway\n" for name, key in units.items()))
    until(lambda: mine.answers(5) and mine.answers(6), "the gateways to join")
    raise_alarm(mine, 1, "test before")
    restore(mine, sheet)
    until(lambda: {mine.client(number).now().era for number in mine.running} == {1}, "the new era")
    mine.settle()
    raise_alarm(mine, 2, "test after")

    for gateway in (5, 6):
        mine.stop(gateway)
        mine.start(gateway)
        time.sleep(15)
    alarm = mine.client(3).stamp(meshtime.Event.of(b"CH4 2.1%", label="methane", carry=True, urgent=True))
    say(*(status(mine.devices[gateway])["warnings"] for gateway in (5, 6)))
    eventually(120, lambda: shows(mine, 5, alarm.id) or shows(mine, 6, alarm.id),
               "after two minutes, no gateway shows the alarm")
