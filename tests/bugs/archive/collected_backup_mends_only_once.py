"""A large archive is backed up by `collect`, and restored once as a drill. Later it gets a bad sector.

Right: the same restore mends that.
"""

import os
import shutil
from pathlib import Path

from rig import SOURCE, require, text
from rig.archives import bad_sector, command, own_cache, pages_of_rows, verdict


def case(folder: Path) -> None:
    own_cache(folder)
    os.environ["MESHTIME_LARGE_ARCHIVE"] = "1"
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive, backup = folder / "daemons/archive", folder / "backup"
    text("collect", backup, archive)
    text("collect", archive, backup)
    file = min(archive.glob("segments/0*.db"))
    bad_sector(file, pages_of_rows(file)[3])
    text("audit", "--full", archive, code=1)
    text("collect", archive, backup)
    audit = command("audit", "--full", archive)
    require(audit.returncode == 0, f"`collect` exits 0, and then: {verdict(audit)}")
