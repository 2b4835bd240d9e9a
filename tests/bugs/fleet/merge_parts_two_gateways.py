"""Two gateways on one cable are admitted, in another order than that of the spreadsheet. Each has the other in `peers`.

The authority's folder is then restored from a backup, the list is loaded, and `roster merge` is run as `install`
advises.
That heals the mine "with no visit", so the gateways must be in touch again. With CONTROL=1 they were admitted in the
list's order.
"""

from pathlib import Path

from rig import Mine, eventually, until
from rig.fleet import CONTROL, change, kinds, new_unit, say, view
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
    until(lambda: mine.answers(5) and mine.answers(6) and not kinds(mine, 5), "a healthy mine")
    restore(mine, sheet)
    until(lambda: {mine.client(number).now().era for number in mine.running} == {1}, "the new era")
    try:
        eventually(150, lambda: "gateway_out_of_touch" not in kinds(mine, 5), "the gateways no longer find each other")
    finally:
        say(view(mine, 5)["summary"])
