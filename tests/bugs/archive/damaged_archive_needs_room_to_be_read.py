"""A segment has a bad page, and its reader has no folder for temporary files. Right: it gives the sound rows.

With CONTROL=1 there is such a folder.
"""

import shutil
from pathlib import Path

from rig import BUILD, SOURCE, require, run
from rig.inquiry import CONTROL


def case(folder: Path) -> None:
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive = folder / "daemons/archive"
    [segment] = archive.glob("segments/0*.db")
    with segment.open("r+b") as file:
        file.seek(4 * 4096)
        file.write(bytes(4096))
    done = run("env", f"TMPDIR={folder if CONTROL else folder / 'none'}", BUILD / "bin/meshtime", "timeline", archive)
    require(len(done.stdout.splitlines()) > 1, f"it gives no row, and exits {done.returncode}: {done.stderr}")
