"""`roster merge` gives a device another number while its disk is full. It then loses power, and the disk is freed.

The daemon recovers from a full disk by itself, so it must start again. With CONTROL=1 it keeps its number.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, ask, fill, must, require, until
from rig.fleet import CONTROL, change, new_unit
from rig.restored_authority import back_up, restore


def case(folder: Path) -> None:
    mine, sheet = Mine(folder, 7, reach=6, gateways=[0], voters=range(5)), folder / "devices.csv"
    change(mine, 0, "retire", "post-5", "post-6", "--for-good")
    mine.start(*range(5))
    mine.settle()
    back_up(mine)
    shutil.rmtree(mine.devices[5])
    mine.devices[5].mkdir()
    must("mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "tmpfs", mine.devices[5])
    authority = ask("roster", "show", mine.roster)["authority"]
    units = {"fan": ask("--device", mine.devices[5], "join", "--authority", authority)["key"],
             "pump": new_unit(mine, 6)}
    mine.launch(5)
    for name in sorted(units, reverse=not CONTROL):
        change(mine, 0, "admit", units[name], "--name", name)
    sheet.write_text("key,name\n" + "".join(f"{key},{name}\n" for name, key in units.items()))
    until(lambda: mine.answers(5) and mine.answers(6), "the units to join")
    mine.settle()
    time.sleep(5)

    filler = fill(mine.devices[5])
    restore(mine, sheet)
    until(lambda: {mine.client(number).now().era for number in mine.running} == {1}, "the new era")
    time.sleep(40)
    mine.stop(5)
    filler.unlink()
    daemon = mine.launch(5)
    time.sleep(15)
    require(daemon.poll() is None, f"it exits {daemon.poll()} at each start: {mine.log(5).splitlines()[-1]}")
