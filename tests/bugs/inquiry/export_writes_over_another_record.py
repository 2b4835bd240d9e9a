"""A crew keeps a stamp's record as fall.record, and a fall then takes the devices that had it.

Exporting another stamp to that name must keep the first record or refuse, as `stamp` and `get` keep it.
With CONTROL=1 the other stamp is fetched with `get`.
"""

import os
from pathlib import Path

from rig import BUILD, Mine, archived, require, run, text, until


def case(folder: Path) -> None:
    mine = Mine(folder, 5, reach=4, gateways=[0])
    mine.settle()
    other = mine.stamp(1, "shot")[0]
    until(lambda: "shot" in archived(mine.archives[0]), "the archive")
    out = folder / "evidence/fall.record"
    out.parent.mkdir()
    mine.stop(0)
    text("--device", mine.devices[3], "stamp", "-", "--out", out, stdin="roof fall")
    first = out.read_bytes()

    if os.environ.get("CONTROL") == "1":
        done = run(BUILD / "bin/meshtime", "--device", mine.devices[1], "get", other.id, "--out", out)
    else:
        done = run(BUILD / "bin/meshtime", "export", mine.archives[0], other.id, "--out", out)
    require(any(each.read_bytes() == first for each in out.parent.iterdir()),
            f"the first record is gone, with exit {done.returncode} and the warning {done.stderr!r}")
