"""A device is given a second zone in a text editor, with a comma where the `;` belongs. Its row now has one cell more
than the header, and ends in empty ones, as the manual's rows do. Another row has one comma too many before `parked`.

Right: each list is refused. A dead device is not left out of its zone's GO, and a parked one is not retired for good.
With CONTROL=1, each row's last cell is `no`, not empty.
"""

import os
from pathlib import Path

from rig import BUILD, Mine, ask, require, run, status, until


def case(folder: Path) -> None:
    mine = Mine(folder, 6, gateways=[0], voters=range(4))
    mine.settle()
    keys = [device["key"] for device in ask("roster", "show", mine.roster)["devices"]]
    last = "no" if os.environ.get("CONTROL") == "1" else ""
    here = (BUILD / "bin/meshtime", "--device", mine.devices[0])

    def load(rows: dict[int, str]) -> str:
        (folder / "list.csv").write_text("key,name,role,zones,place,x,y,z,parked,retired\n" + "".join(
            f"{keys[number]},post-{number},,{cells},{last}\n" for number, cells in rows.items()))
        return run(*here, "roster", "admit", "--mine", mine.authority, "--csv", folder / "list.csv").stdout

    wrong = []
    load({3: "ramp,,,,,"})
    load({4: "level-3/east, ramp,,,,,"})
    if "Retired" in load({5: "store,,,,,,yes"}):
        wrong.append("a parked device is retired for good")
    version = status(mine.devices[0])["roster_version"]
    until(lambda: all(status(device)["roster_version"] == version for device in mine.devices[:4]), "the roster")
    mine.stop(4)
    until(lambda: run(*here, "mine", "--within-us", 10**6, "post-0", "post-1", "post-2", "post-3").returncode == 0,
          "a GO for the rest")
    if run(*here, "mine", "--within-us", 10**6, "--place", "ramp").returncode == 0:
        wrong.append("the ramp gets a GO with a dead device")
    require(not wrong, f"rows with more cells than the header were taken: {', and '.join(wrong)}")
