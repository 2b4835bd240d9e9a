"""Two devices had one number until a merge. Each sensor counts its own retry keys, so both come to use "trip 1" for
the same reading: `fan` before the merge, and `pump` afterwards.

Right: the pump's event is logged, and its client gets a record that the pump has signed.
CONTROL=1 gives the pump's event a key that the fan has not used.
"""

import shutil
import time
from pathlib import Path

from rig import Mine, ask, require, text, until
from rig.inquiry import CONTROL, collected, timeline

PUMP, FAN = 4, 5


def case(folder: Path) -> None:
    mine = Mine(folder, 6, reach=5, voters=range(4))
    mine.start(*range(4))
    mine.settle()
    copy = shutil.copytree(mine.authority, folder / "copy")
    mine.cut((0, 1, PUMP), (2, 3, FAN))
    for authority, name, side in ((mine.authority, "pump", (0, 1, PUMP)), (copy, "fan", (2, 3, FAN))):
        shutil.rmtree(mine.devices[side[-1]])
        key = ask("roster", "keygen", "--device", mine.devices[side[-1]])["key"]
        text("roster", "enrol", "--mine", authority, key, "--name", name)
        for each in side:
            text("roster", "install", authority / "roster", "--device", mine.devices[each])
        mine.start(side[-1])
    fans, = mine.stamp(FAN, "trip 1", keyed=True)
    mine.stop()
    text("roster", "merge", "--mine", mine.authority, copy / "roster", *(f"--alive=post-{each}" for each in range(4)))
    mine.install(*range(6))
    mine.heal()
    mine.start()
    until(lambda: mine.client(PUMP).now().interval, "a time in the new era")
    time.sleep(12)
    label = "trip 2" if CONTROL else "trip 1"
    pumps, = mine.stamp(PUMP, label, keyed=True)
    listed = [(row["name"], row["label"]) for row in timeline(collected(mine))[0]]
    require(("pump", label) in listed,
            f"the pump's event was confirmed as {pumps.id}, where the fan's is {fans.id}. The archive has {listed}")
