"""A large archive was once restored from its backup. It then retires a segment, and the shelf rots or is lost.

Right: the manual's cure brings those records back.
"""

import os
import shutil
from pathlib import Path

from rig import SOURCE, confirmed, require, text
from rig.archives import bad_sector, own_cache, pages_of_rows, timeline


def case(folder: Path) -> None:
    own_cache(folder)
    os.environ["MESHTIME_LARGE_ARCHIVE"] = "1"
    for fault in ("rot", "loss"):
        shutil.unpack_archive(SOURCE / "tests/released/version-0.5.tar.xz", folder / fault)
        archive, backup, shelf = (folder / fault / each for each in ("daemons/archive", "backup", "shelf"))
        text("collect", backup, archive)
        text("collect", archive, backup)
        text("segments", "mend", archive)
        text("segments", "retire", archive, confirmed(shelf), "--keep-days", 0)
        for file in shelf.glob("0*.db"):
            if fault == "rot":
                bad_sector(file, pages_of_rows(file)[0])
            else:
                file.unlink()
                (archive / "segments" / file.name).with_suffix(".retired").unlink()
        assert timeline(archive)[1] < timeline(backup)[1]
        text("collect", archive, backup)
        require(timeline(archive)[1] == timeline(backup)[1], f"after {fault}, the restore exits 0 without some records")
