"""A large archive was once restored from its backup. It then retires a segment, and the shelf is lost.

Right: collecting the backup again brings those records back.
"""

import os
import shutil
from pathlib import Path

from rig import SOURCE, require, text
from rig.archives import own_cache, timeline


def case(folder: Path) -> None:
    own_cache(folder)
    os.environ["MESHTIME_LARGE_ARCHIVE"] = "1"
    shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder)
    archive, backup = folder / "daemons/archive", folder / "backup"
    text("collect", backup, archive)
    text("collect", archive, backup)
    text("segments", "mend", archive)
    text("segments", "retire", archive, folder / "lost", "--keep-days", 0)
    shutil.rmtree(folder / "lost")
    assert timeline(archive)[1] < timeline(backup)[1]
    text("collect", archive, backup)
    require(timeline(archive)[1] == timeline(backup)[1], "the restore exits 0, and brings nothing back")
