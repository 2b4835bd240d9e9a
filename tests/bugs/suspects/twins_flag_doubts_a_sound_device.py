"""Two copies of the authority's folder each enrol a device across a cut, so `pump` and `fan` have one number. The
pump's counter falls 2 s behind, as `guest.c` models it, and its neighbours flag it. The rosters are then merged.

Right: the fan's stamp is in no doubt. With CONTROL=1 the pump is sound.
"""

import shutil
import time
from pathlib import Path

from rig import ask, require, text, until
from rig.hosts import CONTROL, Guests, command, timeline

PUMP, FAN = 8, 9
SIDES = (0, 1, 2, 3, PUMP), (4, 5, 6, 7, FAN)


def case(folder: Path) -> None:
    mine = Guests(folder, 10, reach=9, voters=range(7))
    mine.start(*range(8))
    mine.settle()
    copy = shutil.copytree(mine.authority, folder / "copy")
    mine.cut(*SIDES)
    for authority, side, name in zip((mine.authority, copy), SIDES, ("pump", "fan")):
        shutil.rmtree(mine.devices[side[-1]])
        key = ask("roster", "keygen", "--device", mine.devices[side[-1]])["key"]
        text("roster", "enrol", "--mine", authority, key, "--name", name)
        for each in side:
            text("roster", "install", authority / "roster", "--device", mine.devices[each])
        mine.start(side[-1])
    until(lambda: all(mine.client(new).now().interval for new in (PUMP, FAN)), "the new devices to have a time")
    time.sleep(40)
    with mine.frozen([PUMP], clocks_too=not CONTROL):
        time.sleep(2)
    time.sleep(5)
    mine.stamp(FAN, "fan stops")
    time.sleep(80)
    mine.stop()
    text("roster", "merge", "--mine", mine.authority, copy / "roster", *(f"--alive=post-{each}" for each in range(8)))
    command("collect", folder / "archive", *mine.devices, "--roster", mine.roster)
    row, = timeline(folder / "archive")
    require(row["in_doubt"] == "0", f"the stamp of {row['name']} is in doubt: {row['caution']}")
