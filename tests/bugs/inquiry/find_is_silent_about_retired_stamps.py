"""A file is stamped, collected and retired to a shelf. It is then stamped again, and collected into the same archive.

Right: `find` "gives every stamp of a file", or says that a retired segment may hold more, as `timeline` does.
CONTROL=1 retires nothing.
"""

import time
from pathlib import Path

from rig import Mine, confirmed, require, text
from rig.inquiry import CONTROL, meshtime_run


def case(folder: Path) -> None:
    mine, archive, plan = Mine(folder, 6, reach=5), folder / "archive", folder / "blast-plan.txt"
    plan.write_text("ring 17")
    mine.settle()
    mine.cut(range(3), range(3, 6))  # So that the second visit does not bring the first stamp again.
    for number in (1, 4):
        text("stamp", plan, "--device", mine.devices[number], "--out", folder / f"{number}.record")
        text("collect", archive, mine.devices[number], "--key", mine.collector)
        time.sleep(2)
        if number == 1 and not CONTROL:
            print(text("segments", "retire", archive, confirmed(folder / "shelf"), "--keep-days", 0))
    found = meshtime_run("find", archive, plan)
    said = found.stdout + found.stderr
    print(said)
    require(said.count("Stamp  ") == 2 or "retired" in said,
            f"find gives only the later of two stamps, with no word of the retired segment, and exits "
            f"{found.returncode}")
