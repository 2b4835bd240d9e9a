"""The oldest file on a shelf has a bad sector. `segments attach` must name it, save its sound rows, and
still bring back the later one."""

import shutil
from pathlib import Path

from rig import SOURCE, confirmed, require, text
from rig.archives import bad_sector, pages_of_rows, states


def case(folder: Path) -> None:
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive, shelf = folder / "daemons/archive", folder / "shelf"
    for _ in range(2):
        text("segments", "mend", archive)
        text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
    bad_sector(file := min(shelf.glob("0*")), pages_of_rows(file)[0])
    said = text("segments", "attach", archive, shelf, code=1)
    require(file.name in said and "1 others" in said and set(states(archive)) == {"here"},
            f"{states(archive)}, after: {said}")
