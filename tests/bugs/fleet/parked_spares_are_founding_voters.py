"""A mine is founded from a spreadsheet of five installed devices, and three spares that it marks as parked.

Only devices that are switched on get a seat, and no later draw seats a parked one. So the five must get their time.
With CONTROL=1 the spares are enrolled just after the seal.
"""

import shutil
from pathlib import Path

from rig import Mine, require, text, within
from rig.fleet import CONTROL, at, keys, say


def case(folder: Path) -> None:
    mine, sheet = Mine(folder, 8, reach=7), folder / "devices.csv"
    rows = [f"{key},post-{number},{'yes' if number > 4 else ''}\n" for number, key in enumerate(keys(mine)[:8])]
    shutil.rmtree(mine.authority)
    for device in mine.devices:
        (device / "roster").unlink()

    def load(count: int) -> None:
        sheet.write_text("key,name,parked\n" + "".join(rows[:count]))
        text("roster", "enrol", "--mine", mine.authority, "--csv", sheet)

    text("roster", "init", "--mine", mine.authority)
    load(5 if CONTROL else 8)
    say(text("roster", "seal", "--mine", mine.authority))
    load(8)
    mine.install(*range(5))
    mine.start(*range(5))
    if not within(150, mine.synchronized):
        require(False, "the mine gets no time. " + at(mine, 0, "roster", "reseat", "--mine", mine.authority).stderr)
