"""A dead unit is replaced with `admit --replaces`. In the spreadsheet its row is retired, and the new unit gets one.
The authority's folder is then restored from a backup, the list is loaded, and the two branches are merged.

Right: the new unit goes on stamping, and starts again.
"""

from pathlib import Path

from rig import Mine, eventually, until
from rig.fleet import change, keys, new_unit
from rig.restored_authority import back_up, restore


def case(folder: Path) -> None:
    mine, sheet = Mine(folder, 6, reach=5, gateways=[0], voters=range(5)), folder / "devices.csv"
    mine.settle()
    back_up(mine)
    mine.stop(5)
    old, new = keys(mine)[5], new_unit(mine, 5)
    change(mine, 0, "admit", new, "--replaces", "post-5")
    sheet.write_text(f"key,name,retired\n{old},post-5,yes\n{new},post-5,\n")
    until(lambda: mine.answers(5) and mine.synchronized(5), "the new unit to join")
    restore(mine, sheet)
    eventually(200, lambda: mine.client(5).now().era == 1 and mine.synchronized(5), "the unit is shut out")
    mine.stamp(5, "after the merge")
    mine.stop(5)
    mine.launch(5)
    eventually(200, lambda: mine.answers(5) and mine.synchronized(5), "the unit does not start again")
